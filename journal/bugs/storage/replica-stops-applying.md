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

**The finder's script** can hang in its set-up on a fast host, on 0.2.0 too. It waits until `stratagraph_raft_log_bytes` shows 1,020 MiB on one node and then on the other. The gauge rose by about 100 MiB
per update, and the log is truncated from 1,024 MiB on, after which nothing is kept for the paused follower. On 0.2.0 one node peaked at 1,018 MiB, and in one of three runs of the fix at 1,013 and 1,019.
The fix does not change when that happens. A copy that instead waits for the truncation installed six snapshots in each run:

| Build | Apply lag after each of four rounds of writes | Failed writes of 18 after a restart |
| --- | --- | --- |
| 0.2.0, one run | 46, 65, 80, 91 | 5 |
| With the fix, three runs | Always 0 | 0 |
