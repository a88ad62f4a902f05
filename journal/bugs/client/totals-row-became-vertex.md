# A totals row became a vertex

**Found by** an independent model that read the journal.

**How it showed.** `Total,30` in a file without `~label` was loaded.

**Cause.** The check applied only if the file had a label column or a plain id column.

**Fix.** It applies to every row without a label, and knows the word in several languages.

**Cost.** A vertex with such an id needs a label in its row.

**Tests.** `CsvLoaderTest.reportsBadRowWithFileLineAndCause`, whose two new totals failed before.
