# Growth without failed requests

**Problem.** Requests failed as overloaded while 3 storage nodes grew to 12. The [first runs](../measurements/growth.md) had a busy host and no warm-up, so they did not show why.
On reserved cores, the latency of each second did. [Growth](../measurements/growth.md#3-nodes-and-3-partitions-grow-to-12-nodes) has the runs.

**Wrong guess:** that the copy was the cause. With its fixed pause it raised the p50 from 9 to between 20 and 50 ms at 18,000 operations/s, but failed nothing. **All 37,434 failures came in the 5 s after the first switch.**

| Cause | Evidence | Change |
| --- | --- | --- |
| The switch gave leaderships to nodes in their warm-up | A storage node is ready after 40 s, and its warm-up may continue for 160 more. Transfers of leadership wait for that, but splits did not. All nine nodes ended their warm-up after the first switch, with 26,000 to 49,000 of its 80,000 requests | An automatic split first sends the probe of such a transfer to each node that has no partition |
| The next copy began within a second of a switch | Just then the nodes recompile, see below | It waits 5 s |
| The pause did not depend on the requests | The source kept copying 105,000 to 140,000 keys/s on its one core | `CopyPacer`, and pages of 2,048 keys instead of 4,096. The replay pauses too, whenever it has gained 1,024 commits |
| Replicas moved to new nodes that a split was about to fill | The placement ticks four times as often as the coordinator, and saw a new node first. Two replicas moved in the run that failed. The new test of concurrent splits found it: three sources were disjoint on six nodes | A node that the coordinator has not seen counts as a due split |
| A source was marked as slow, which cancelled its split | One earlier run: a round trip of 41 ms with a queue of 29, against a limit of 35 from the median of mostly idle nodes | During a split, the queue of a node with over twice the median's requests is subtracted from its round trip. Only a unit test shows this, since no later run had such a mark |

## What each change gains

The changes were not timed one by one, but they act in different seconds of a run. Latencies are those of traversals unless stated.

| Change | Before, one run | After |
| --- | --- | --- |
| The pacer, at 18,000/s: p50 of the seconds of the first copy; before it | 16 to 47 ms; 9 | Mostly 10 to 17 ms, at worst 26; 9 to 11. The copy is about a third slower |
| All but the wait after a switch, at 14,000/s: the slowest write | | 1,384 ms, and no failure |
| All, at 18,000/s: failed requests | 37,434 | None during a split |

## Rejected

| Option | Why |
| --- | --- |
| Pace by the loop's utilization | A loop spends spare time on smaller batches, so its utilization says little about its capacity |
| Stop the copy while the source is overloaded | That cluster needs the split most. The pause is at most 100 ms, or about 20,000 keys/s |
| Let the targets and their followers report their load | It changes a message. Keys are hashed, so the source's leader, which also reads the copy, is at least as busy as they are |
| Probe every node of the targets | An overloaded node refuses the probe, and would block its own relief |
| No mark as slow for any source | A copy can take an hour, and a slow link would delay the partition for that long |

## What remains: recompilation at a process's first switch

The first switch still raises the latency for about 3 s, and single writes took over 1 s with one core per node. Later switches cost much less. With `-Xlog:deoptimization=debug`, the source's node discarded 143 optimized methods
during its first split, 45 of them in the second of the switch, and the front server 33 in that second. They had never seen a frozen partition, sparse ids or the log entries of a split.
A split in the private cluster of the [warm-up](warm-up.md) should prevent most of that. It was not tried: every process would keep the further branches and receiver types, and their cost was not measured.
