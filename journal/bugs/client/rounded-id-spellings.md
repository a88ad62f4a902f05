# Rounded ids in other spellings merged vertices

**Found by** an independent model that tested backups and loads.

**How it showed.** Two cards with the id `4.11111e+15` became one vertex.

**Cause.** The check knew only a capital `E`, a plus sign and two digits.

**Fix.** It accepts either case, up to three digits, and a missing sign after a fraction. That alone would have refused such ids in existing exports, so files with the names that `export` writes are exempt.

**Cost.** A real id of that form needs its row quoted.

**Tests.** `CsvLoaderTest.reportsBadRowWithFileLineAndCause`, whose three new spellings failed before, and `loadsAnIdOfAnExportThatLooksRounded`.
