# The log that was kept for a stopped node filled the other disks

Found by an independent model that tested resource and network faults.

**Symptom.** With one of three nodes down, volumes of 700 MiB that were a third full ran full after 13 s of writes, and both survivors
exited.

**Cause.** Free space was consulted only above a fixed 1 GiB per loop.

**Fix.** Entries are kept for any follower only until the logs equal the free space.
The intent records for a lagging index replica had the same flaw, and are now limited by the free space of their leader.

**Cost.** On a small disk, a returning node needs a snapshot or an index rebuild sooner.

**Tests.** `LogRetentionTest.logForAStoppedFollowerLeavesFreeSpace` and
`IntentPullTest.keepsRecordsForASilentReplicaOnlyWhileTheDiskHasRoom`, which failed before the fix.
