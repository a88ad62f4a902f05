# After a bad row, a load gave its vertex the default label

**Found by** a model that tested release 0.4.0.

**How it showed.** A row with a label was bad, and a row of another file without one created the vertex as `vertex`. The corrected files never loaded.

**Cause.** Rows without a label were sent whatever had become of the labeled ones.

**Fix.** The loader keeps the ids of bad labeled rows, and reports their unlabeled rows as bad.

**Cost.** Such a row is also refused if its vertex exists.

**Tests.** `CsvLoaderTest.refusesARowWithoutALabelIfTheRowWithItsLabelIsBad`.
