# Frequent restarts kept dropped values in the Raft log

Found by an independent model that tested upgrades and erasure.

**Symptom.** A node that restarted more than five times per erasure period never deleted its first log file.

**Cause.** The age of log files was counted in memory, from the start of the process.

**Fix.** Files of earlier processes also age by their modification time. Treating all of them as old at the start was rejected, because
a node that returns a little later would then need snapshots.

**Cost.** After a forward jump of the wall clock, a stopped follower may need a snapshot sooner.

**Tests.** `LogRetentionTest.restartsDoNotPostponeTheErasureOfAnEntry`, which failed before the fix.
