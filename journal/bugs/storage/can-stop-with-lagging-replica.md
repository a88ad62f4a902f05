# `CAN STOP` counted a replica that was far behind

Found by an independent model that tested membership changes.

**Symptom.** While one replica caught up on 100 MB, another had `CAN STOP`. Stopping it halted writes for 25 s.

**Cause.** Heartbeats reported `isActive`, which holds at once after a resume from the restart record.

**Fix.** They report `hasRejoined`, the predicate of `/health`. It also turns false when a replica falls behind without a restart.

**Cost.** `CAN STOP` turns to yes later.

**Tests.** `ReplicaReadinessTest.replicaThatStoresEntriesLateIsNotReadyUntilItKeepsUp`, which failed before the fix.
