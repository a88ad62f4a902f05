# Recovery after a lost majority

## Problem

Release 0.1.0 resumed a partition that had lost committed entries, and nothing else noticed. With two of five nodes declared lost
while a third lagged, a search found 402 of 500 later writes, 1,289 outgoing edge halves faced 1,250 incoming ones, and `cluster
status` said that nothing needed attention.

## Detecting a loss

The operator's consent marks lost and empty majorities. Old disks look like a power failure. All three need an election without an
active majority, so that election is the trigger, and the question is how to tell cheaply whether it lost anything.

| Option | Verdict |
| --- | --- |
| Reconcile and rebuild the index after every such election | Exact, but every power failure and every full restart would scan the graph |
| Compare index positions with the log end | Misses unindexed writes, and a new log that has passed the position |
| Each partition remembers the highest attempt timestamp that it committed with each other one | Attempts arrive out of order, so a lost one can be below a kept one |
| **Each partition sums the ids of the commits that it shares with each other one** | Exact up to a 64-bit collision. One addition per participant and commit, and 8 bytes per pair |

The sums are comparable only while no transaction is pending. Suspending only the restarted partition would do for that, but a
snapshot from before the loss must also end everywhere: it could attach an edge to a vertex whose single-partition creation was
lost. One cluster-wide epoch gives both. The check took 62 ms after a restart with 2 million edges. Its price is that a restarted
partition waits until every other partition has a leader.

The index does not use the sums. A partition records where the intent log ended when each epoch did, and a replica that is past
that point rebuilds. So a power failure rebuilds nothing, and a loss rebuilds only the replicas that saw lost records.

## Serving only repairs

A flag on reads and prepares was not needed. Front servers take no snapshot until the map says that the epoch serves, and storage
refuses earlier epochs, so only the repair has a usable timestamp. It commits ordinary transactions, and `graph repair` is the same
code on a serving cluster. The whole cluster pauses, not only the damaged partition, because the intact partitions hold halves of
edges to lost vertices.

## A lost metadata partition

| Lost | Regained from |
| --- | --- |
| Placements | The last confirmed map that each storage node stores, plus each group's voters. Nothing is moved or deleted before that |
| Schema | The newest one in any partition |
| Timestamps | The partitions' reports, and the latest timestamp that every caller now sends as its floor |
| Map version | A caller with an equal or higher version of another epoch makes the leader raise its own |

A jump of the timestamps in place of the epoch in requests was rejected: nothing bounds the timestamp of a front server that is cut
off.

## The audit

`graph verify` on 2 million edges, 3 storage nodes, on a 32-core host with a load average of 25 to 40. The two versions did not
alternate, and the times include the start of the command's JVM.

| Method | Seconds |
| --- | --- |
| Look up the counterpart of every half | 63.9, 56.5, 49.6 |
| XOR the halves' fingerprints into 65,536 buckets, and look up only the halves of nonzero buckets | 6.3, 5.5, 5.6 |

Matching the halves of those buckets in memory would save the look-ups, but needs memory or passes in proportion to the graph once
most buckets differ. Look-ups stay linear.

## Transaction ids

Participants compared 64-bit random ids without the attempt timestamp. Storing the timestamp with each outcome would change a stored
format and the meaning of old log entries. An id is now a bijective hash of the attempt timestamp plus a sequence number, so equal
ids are equal attempts.

## What the simulator found

| Failure | Fix |
| --- | --- |
| One refusal answered a whole batch of reads, and the other reads of the batch never ended | The batch is redirected, and each read gets its own refusal |
| A group resumed in a configuration from before a move, and the regained map deleted its only replica | The groups' voters are added to the placements |
| A node that was down while the metadata partition moved knew only lost replicas of it | The request for its stored map names the replicas |
| A replica that was added in the lost interval kept the lost history, and old disks repeated its term | Raft skips a random number of terms, and such a replica discards its state |
| `cluster recover` found no outage, because a leader had not yet noticed that its followers were empty | The command also counts the empty voters |

I had expected the repair rules to be the hard part. No seed failed on them; nearly all failures needed a replica move in the lost
interval. Two deliberate bugs, in regaining the schema and the timestamps, were first missed, because a running node's stored map
and latest timestamp covered for them. Their test now restarts that node.
