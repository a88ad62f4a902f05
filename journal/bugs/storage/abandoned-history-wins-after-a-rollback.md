# An abandoned history won after a rollback of all disks

**Found by** a model tester. The disks of four storage nodes returned to copies while a fifth, added later, was off. The cluster took 60 writes. At the next power cut the fifth node booted too: nothing was served, and after the advised
consent 25 to 47 writes remained. Another model tester had seen a running front server stop caching after such a rollback.

**Cause.** Recovery epochs and Raft terms continued from the copies, and were compared as numbers. The fifth node's map had the higher epoch and was adopted. That map placed it in partition 2, where its abandoned log had the higher term and was elected.
The tester had inferred that election. A rerun on 0.4.0 logged it before any consent and kept 29 writes, and `RollbackTraceTest.powerCutElectsNoLogOfTheAbandonedHistory` loses writes by it alone.

**Fix.** Epochs and terms follow the wall clock, and a recovery passes the epochs of running nodes; see [the order of two histories](../../decisions/order-of-histories.md).

| Lead | Result |
| --- | --- |
| An abandoned decommission | A further bug: the stale node, or an index node that asked it, told the restored node to exit. Storage nodes now compare the voters' stored maps too, a majority of later epochs outweighs an abandoned map, and a map of a new epoch is flushed at once |
| An abandoned consent to data loss | A further bug: its Raft epoch ended the current history. It is ignored now |
| Reused partition ids | A further bug: the abandoned target's log was elected. A target now starts at the clock's term. Ids are still reused |
| Index positions and feed cursors | By the code, they are matched by the identity of their epoch. The evidence of a loss compares epochs by size, which is now right |
| An idempotency key that expires early | Another cause; not changed |

**Cost.** A few bytes per message and log entry, one flush per recovery epoch, and a second recovery if a running node has a higher epoch. No format changes.

**Tests.** `RollbackTraceTest`, `AbandonedHistoryTest`, `FrontCacheTest.cachesAgainAfterRestoredDisksContinueWithALowerEpoch`, and the deliberate bugs `rollback-*`.
