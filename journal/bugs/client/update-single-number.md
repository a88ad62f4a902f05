# `--update-single` kept a different number

**Found by** an independent model that tested backups and loads.

**How it showed.** The integer 123456789 did not replace the float 1.2345679E8.

**Cause.** `RowMerger` used Gremlin's equality, which rounds the integer to a float.

**Fix.** Numbers compare exactly, and a replacement also changes the type of an equal number.

**Cost.** A row whose number equals the stored one only after rounding is a bad row, or a second value of a set.

**Tests.** `RowMergerTest.distinguishesNumbersThatAreEqualOnlyAfterRounding` and `changesTheTypeOfAnEqualNumberOnlyOnRequest`; both failed before.
