# The comparison of replicas skipped one that was catching up

Found by `ReplicaComparisonTest.repeatsARefillAfterItsNodeHasStopped`, and on real processes by an independent model that tested repairs.

**Symptom.** Just after a restart, a refill failed with "those on nodes=[storage1] cannot be compared; start or decommission those nodes".
The closing comparison of a repair skipped the replica that it had just refilled.

**Cause.** A replica that could not serve the comparison's one snapshot counted as unreachable.

**Fix.** While the node of an unpinned replica responds to a probe, the comparison takes a new snapshot every 250 ms, for at most 30 s.

**Cost.** A comparison takes 30 s longer if a running node cannot catch up, and 1 s longer if a node is silent.

**Tests.** That test, and `waitsForARunningReplicaToCatchUpUntilATimeout`.
