# A write in a contended batch read a state that no snapshot had

Found by the model testers `history` (find 1) and `deletes` (find 4) on release 0.4.0, without a fault.

## Symptom

Clients incremented `count` while another overwrote `version`. A reader saw (1732, 269), and acknowledged increments then returned (1741, 268): 197 of 8,111 under snapshot isolation, and 284 of 15,357 that returned their vertex.
Two upserts under snapshot isolation also both committed, in 5 of 24 rounds, if another request of the batch added an edge to the range of a look-up.

## Cause

A batch runs its requests in one transaction. A later request sees the earlier ones' writes, which take effect at the commit, and all other keys at the snapshot. That is a state of the graph only if its reads are validated.
Snapshot isolation validates few, and no isolation validates the properties of a returned vertex outside `g.tx()`. The rules for upserts also took the edges of all requests for the request's own.

## Fix

A batch of several requests validates every read, so it holds no snapshot isolation and no unvalidated result. The [decision](../../decisions/batch-equivalence.md) has the options and the cost.

Other instances that I looked for: the simulator's requests change their isolation between reads, which `ReadSet.validateAllReads` overrides too. Expiry and restores have other `WriteOptions`, and never share a batch.

## Test

`BatchEquivalenceTest.readsOnlyStatesThatTheGraphHad` (seeds 1 and 3 fail without the fix) and `duplicatesNoUpsertUnderSnapshotIsolation` (both seeds). The deliberate bug is `batch-skip-weak-reads`.
The simulator's checker now demands that all reads of an attempt that follows a writer hold at the commit. It did not catch the deliberate bug in 1,500 random seeds, whose batches rarely have such a read, so the patch names the test.
