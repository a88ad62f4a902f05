# Rows without a label raced with the rows that had it

**Found by** an independent model that tested backups and loads.

**How it showed.** `load accounts.csv scores.csv` left 50 accounts with the label `vertex`, and refused their rows.

**Cause.** All vertex rows loaded concurrently.

**Fix.** Rows without a label load in a second pass, whether their file lacks the column or their field is blank.

**Cost.** A file with such rows is parsed twice.

**Tests.** `CsvLoaderTest.loadsRowsWithALabelBeforeThoseWithout`, which failed before.
