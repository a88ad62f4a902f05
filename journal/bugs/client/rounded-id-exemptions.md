# The exemptions from the check for rounded ids were wrong in three ways

Found by independent models that tested loads, and by the model that fixed it.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Rounded ids merged vertices in a file that quotes every field | Quotes counted as the user's override | They do not if the header has them too | `CsvLoaderTest.refusesARoundedIdIfTheHeaderIsQuotedToo` |
| The same in an export that a spreadsheet had saved | Its file name exempted every id | An export always had a type beside an id with `E+`, so those are checked | `refusesAnIdOfAnExportThatASpreadsheetRounded` |
| A renamed export had a bad row for the id `1.5e3` | Only the file name exempted it | An export writes the type of every id that looks rounded | `GraphExporterTest.idsThatLookRoundedLoadFromARenamedFile` |

**Cost.** A real id of that form in a fully quoted file needs an unquoted header, and in an export of 0.2.0 the original file name. A renamed export never gave another id.
