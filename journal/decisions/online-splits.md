# Online splits

**Problem.** The partition count was fixed. With 8 nodes and 6 partitions, two nodes served no read, and the only way to grow was a restore.

**Decision.** A source partition is copied into new Raft groups on their final nodes, and is then deleted ([Splits](../../docs/splits.md)). A key is
`partition, space, low hash` and its slot is the high hash, so any split scans the partition and rewrites what moves. It builds on
[sparse ids](sparse-partition-ids.md) and the [feed log](change-feed.md).

| Rejected | Why |
| --- | --- |
| Narrow the source, and copy half of it locally | The child's first election follows the commit point, so one dead node is an outage. Every scan must skip the moved keys until a sweep ends |
| Split by the low hash, without a copy | Two groups share a key prefix, label and expiry keys are not contiguous, and the data must still move to the new nodes |
| Many partitions from the start | 39% more CPU was measured at 20 partitions per node |
| Each target pulls from the source | One scan per target, and no single place that knows when to freeze |

## Where the code differs from the model

The handover was first checked in a model with a seal in the source's log as its commit point. `verification/models/check_split_handover.py` models it as built, with one target and one failover,
and without recovery epochs. Its three scenarios are safe in 92,372 to 706,920 states, and each of its 14 broken variants is unsafe.

| Question | Model or first design | Code | Why |
| --- | --- | --- | --- |
| Commit point | The seal; any later leader finishes the split | The switch in the cluster map | A sealed split whose target has no leader is an outage that cannot be cancelled. With the map, the source can always resume, and a recovery just deletes the incoming partitions |
| Seal | A second entry after the freeze | None. The freeze fixes the lease, and the driver waits until nothing is prepared | One replication round less. The source resumes only once the map has deleted the targets, or by the same driver before it activates one |
| An unresolved transaction | Cancel after 1 s | Unfreeze after 0.5 s, and keep the copy | A copy may have taken half an hour |
| The target's new timestamp | At its activation | At its first prepare, under a map in which it serves | That timestamp is above the source's lease, so until the switch every read would have waited. It also brings the schema that the target must have |
| Schema changes | Excluded during a copy | They cancel it | An operator would wait half an hour for a split that nobody asked for |
| Index replicas | A pull reports the seal | A pull at the end of a retired log names the targets | Before the switch, the fixed lease alone keeps a replica from becoming fresh |
| Replicas of a target | A majority | All must have the copy | Otherwise a lost majority takes data that every replica of the source has had for months |
| Commit digests | The first target inherits them | The freeze and the activation count as a common commit, and one empty transaction in all partitions precedes a deletion | Inherited digests would have to travel in the released layout of a recovery report, through any number of splits |
| Concurrency | One transfer per node | Sources share no node, and a node receives about one copy | One per cluster came first, since it needs no reservations of disk space, but 120 full partitions would have taken days |

A target refuses snapshots from before the copy. A small partition is copied in milliseconds, which would have failed every open `g.tx()`, so the freeze waits until the copy is 5 s old.
The commit of a `g.tx()` that meets the freeze is repeated from the same snapshot.

## How many targets

A rule that stops at one partition per node leaves uneven widths: 3 partitions on 12 nodes became 10, then 17, and the third was never split. The planner therefore splits whatever is wider
than one node's share. It takes the count that gives the busiest node the fewest slots: 6 partitions on 8 nodes become 24, because 18 would give two nodes half as much again.
Replicas are not balanced while a split is due, since the split places their data anew.

## Faults and wrong guesses

| Found by | Fault |
| --- | --- |
| 3 of 700 seeds | The decommission of a target's node waited for the copy's timeout. It now cancels the split |
| 1 of 600 seeds | **A wrong answer.** An index that was added just after a switch was built from the retired source, and missed the writes that the targets had logged without it. A frozen source now refuses scans |
| A seed with a lost majority | A node exited when it deleted a replica whose Raft snapshot it had begun to send. A cancelled split deletes replicas under their leader |
| An independent test | `cluster split` without `--at` always failed, because the server refuses a null field. All tests had called the operation below its JSON layer |
| The first growth of real processes | Replicas were moved in the second between two splits, which delayed the next by 6 s |
| A deliberate bug that no test caught | The source expired no claim during a copy, so that a write marked as known free could not meet a copied claim. Only claims that never expire get that mark, so the rule was deleted |

Twenty deliberate bugs cover the rules, among them the 13 broken variants of the model and the feed's ninth. Random seeds found seven within 33 seeds each. They missed three of the four that concern the
lease, and the start of the replay, in 150 seeds each: those need an index node and the source without the new map at once, or a commit while the pin waits. They have directed tests.

Automatic splits became the default after an independent test on real processes: 27 manual and 3 automatic splits under load, with kills, power cuts, old and empty disks and schema changes
at the copy and the switch, and no violation. It did not run a lost majority, a drop of a hub or a decommission during a split, and restored no backup.

## Measurements

All ran on one shared host at a load of 35 to 150, on 1,000,000 edges unless stated, without the warm-up of the nodes. They are single runs, and no evidence of capacity.

| Run | Result |
| --- | --- |
| 3 nodes and 3 partitions to 12 nodes by `cluster add`, at 1,500 operations/s | 24 partitions, 2 leaderships per node, after 39 s of splits. Frozen for 45, 66 and 107 ms. No request failed after retries, the slowest write took 885 ms, and both verifications were clean. The client resent 10,644 of 315,000 requests; their cause was not recorded |
| 3 nodes and 6 partitions to 9 nodes, at 3,000 operations/s, on 8 cores at a high priority, without retries | 18 partitions. Frozen for 23 to 40 ms. No request failed, and the slowest write took 155 ms |
| CPU at a fixed 5,000 operations/s, on 9 nodes that share 8 cores | Grown from 3 nodes: 3,153 ms/s in all, and 388 on the busiest node, with the retired sources still present. Created with 9 nodes and 18 partitions: 3,108 and 365 |
| Backup, export and restore after a split, on 100,000 edges | Equal counts, and a clean `graph verify`. No backup that was taken across a split has been restored on real processes |
| Copy rate | 141,000 to 190,000 keys/s in the second run, and 63,000 to 97,000 in the first. At the second run's median and worst rate, 125 million edges with their vertices and claims are 284 million keys and 27 to 34 minutes |

A write that meets no split pays one comparison of the split's phase when it is applied.

[Growth](../measurements/growth.md) has the runs with concurrent splits.

## What remains

- A copy [yields to requests](split-pacing.md), but still raises their latency wherever the CPU is short, as does the first switch.
- The capacity of a grown cluster with one core per node was compared only by its CPU, and no partition exceeded the memory.
- A new leader of the source starts the copy again, so a rolling restart cancels it.
- A node that started with few replicas keeps few loops until it restarts.
- If the metadata partition loses a split and no node has stored that map, ids are used again. A surviving replica of a lost target keeps the new group from forming, so that attempt is cancelled after 20 s and the next has new ids. `SplitFaultTest.replicaOfALostSplitJoinsNoTargetThatReusesItsId` covers a survivor that lost power. One that was only killed was tried once in the simulator, with the same result. Deleting such a replica earlier would rest on its absence from a map.
- Nodes that join during a round of splits can leave uneven widths, which the placement balances by count and load only.
