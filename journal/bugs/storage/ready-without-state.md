# A storage node without its state was ready

Found by an independent model that tested resource and network faults.

**Symptom.** A node that restarted with its logs but without `stores/` had `/health` 200, `ready` and `CAN STOP` after 2 s, before any
snapshot. Repairing three nodes in turn lost the partition. The status then reported an election, and `cluster recover
--accept-data-loss` could not resume it.

**Cause.** The restart record proves only that the log is current. `hasRejoined` ignored the state machine, and heartbeats reported the
still weaker `isActive`.

**Fix.** `RaftGroup.hasRejoined` is the one predicate behind `/health`, `ready`, a partition's active replicas and `CAN STOP`. It
requires an active replica with a state that stores committed entries within 2 s and applies them within 10 s. A partition in which no
replica has a state is reported as lost, and resumes empty with consent.

**Cost.** A node that falls behind by more than those bounds, for any reason, has `/health` 503 until it keeps up.

**Tests.** `ReplicaReadinessTest` and `PartitionSurveyTest`; the new cases failed before the fix.
