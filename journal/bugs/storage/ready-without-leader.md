# A replica that heard nothing from its leader stayed ready

Found by an independent model that tested the fixes of the cluster.

**Symptom.** Behind a broken link a replica had `/health` 200, and stopping the third node failed all writes.

**Cause.** The lag was measured against the last commit index that the replica had heard.

**Fix.** A replica that has known no leader for 2 s is not ready.

**Cost.** The remaining nodes of a partition without a majority have `/health` 503 too.

**Tests.** `ReplicaReadinessTest.replicaThatHearsNoLeaderIsNotReady`, which failed before the fix.
