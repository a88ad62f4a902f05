# Nothing compared the replicas of a partition

**Found by** an independent model that tested disk replacement, and one that read the manual.

**How it showed.** A refilled node lacked hundreds of vertices, and no command reported it.

**Cause.** `graph verify` read only leaders. With a damaged leader, `graph repair` would have removed the intact edges of the missing vertices.

**Fix.** Both commands first sum the hashes of every replica's vertices, edge halves and claims at one snapshot, and stop if the sums differ. They use the existing reads, so this works before an upgrade is finalized.
A majority vote was rejected, because a damaged leader copies its damage to the next refilled node; the replica with the most records counts as intact.

On real processes, release 0.2.0 refilled two nodes seven times each and was upgraded. The command named one partition with 0 of 41 records, and was clean after the printed remedy. An earlier run with seven refills of one node showed no difference.

**Cost.** Every vertex of every replica passes through one front server; not timed. Idempotency keys are not compared. If every node of a partition has some damaged replica, no node can be emptied, and [single replicas are replaced](all-nodes-damaged.md).

**Tests.** `ReplicaComparisonTest`. The simulator compares the replicas at the end of every seed.
