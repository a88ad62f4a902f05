# `load` added a value beside the stored one

Found by a model tester, among the unsafe defaults of 0.4.0.

- **How it showed:** A second day's file left `status` = `active` beside `blocked`, with exit status 0.
- **Cause:** A column without a cardinality was a set, as in Neptune.
- **Fix:** Such a column is sent as single-valued, and the refusal names both choices. The server accepts a single value that is among several stored ones, so a repeated load changes nothing.
  The batch's layout is unchanged. Several such columns may have one key, since an export has one for each type.
- **Rejected:** Plain `single` as the default. A script with `--update-single` that added to such columns would then have replaced their values. That combination is refused before any write.
- **Cost:** Files that give one property several values in several rows need `(set)` or the option.
- **Tests:** `LoadAndBenchmarkTest.reportsMultiValuedPropertiesAndPreventsThemOnRequest`, `CsvLoaderTest.addsToASetOnlyInAColumnThatAsksForOne`, `RowMergerTest.keepsSeveralStoredValuesThatIncludeTheSingleOne`.
