# A full disk during a compaction went unnoticed

Found by an independent model that tested resource and network faults.

**Symptom.** Compactions stopped, level-0 files accumulated, and the node refused every write of 8 KiB or more while it stayed leader
and healthy.

**Cause.** RocksDB treats that error as soft, and only the results of writes and flushes were checked.

**Fix.** Every background error of a store takes the node out of service with its cause, on storage and index nodes.

**Cost.** A node exits even if the space would soon have been freed.

**Tests.** `RocksStoreTest.failedCompactionTakesTheNodeOutOfServiceWithoutAFurtherWrite`, which failed before the fix.
