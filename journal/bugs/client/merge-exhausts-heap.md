# The merge of a restore exhausted the heap

**Found by** a model that tested release 0.4.0.

**How it showed.** 6,000 values grew to 100 KB after the snapshot, and a restore with a heap of 512 MiB failed (feed-9).

**Cause.** `ElementTable` counted no bytes for an overwritten value, and a block had 2,000 elements of any size.

**Fix.** The table counts the difference to the replaced value, and takes at most a quarter of the heap. A block ends at 1 MiB.

**Cost.** Each merged element and each replaced value is encoded once more; not measured.

**Tests.** `BackupMergerTest.dividesATableAndItsBlocksWhoseValuesHaveGrown`.
