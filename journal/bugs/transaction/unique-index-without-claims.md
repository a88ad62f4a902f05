# After old disks, a ready unique index had no claims

Found by an independent model that tested membership changes.

**Symptom.** The only partition returned with disks from before a unique index was built, while another node kept the newer schema.
Searches found 0 of 50 accounts, and a duplicate committed.

**Cause.** The repair ran only if the commit digests of two partitions differed. Commits within one partition show in no digest.

**Fix.** The repair also runs if a partition has not logged that a unique index of the adopted schema is ready.
A build that is still claiming values starts again when the recovery epoch changes.

**Cost.** A power failure directly after a unique index became ready can cause one needless repair.

**Tests.** `RecoveryTraceTest.restoresClaimsOfAUniqueIndexThatThePartitionHasLost` and `buildClaimsAgainWhatAnOldDiskHasLost`, which failed before the fix.
