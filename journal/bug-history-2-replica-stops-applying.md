# A replica stopped applying entries after a snapshot

Found by an independent model that tested the core under load and faults.

**Symptom.** A follower that installed a snapshot while it had an apply backlog never applied again, with a clean status. Once it won
an election, its partition stayed down.

**Cause.** `EntryApplier` waited for a callback from the state that the snapshot had replaced.

**Fix.** No wait depends on the callback: after half a second the state machine is asked again. A replica that applies nothing for 10 s
is not ready.

**Cost.** None.

**Tests.** `ReplicaReadinessTest.replicaAppliesEntriesAfterASnapshotHasInterruptedALoad` and `replicaThatAppliesNothingIsNotReady`,
which failed before the fix.
