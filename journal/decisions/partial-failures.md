# Placement under partial failures

## Problem

On six storage nodes in three zones, release 0.1.0 failed 67% of requests when one node's packets were delayed by 420 ms, and 94%
when a second zone was cut off after a rebuild had put two replicas into it. One cut link made it rebuild a working node. Placement
knew only whether the metadata leader received heartbeats.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Whose view counts | Raft's view of followers: it has no latencies, and omits index nodes and empty nodes | Probes to each node that shares a partition; metadata replicas probe all |
| Disk latency | A probe file: one more sync a second on every node | The age of the log's sync in progress, sampled four times a second. An idle node therefore never counts as slow |
| The limit | A fixed one: distant zones or uniformly slow disks would exceed it everywhere | A margin above four times the median node |
| Where the verdict lives | The metadata leader's memory: that leader may be the slow node. Reordered replicas: the old order would be lost | A list in the cluster map |
| Consent to a shared zone | A new option | `node decommission`, which already states that the node will not return |

## What failed

With the metadata leader as the delayed node, the first version completed 51 writes in 5 s instead of about 90, still 15 s into the
fault. The node lost its leadership by election, got it back after 3 s as the preferred leader, and lost it again. Each change
restarted the detector, which needs 4 s. A leader now probes the target before a transfer, and gives up above 200 ms.

After the status waited for a new leader's first heartbeats, it still advised a decommission, because the outages had been listed
during the election. They are now listed again if there were any.

## On real processes

`bin/fault-run --front 3 --storage 6 --index 2 --node-option=--zone=a,b,c --node-option=--rebuild-delay=15 --scenario
broken_links,slow_nodes,lost_partitions` sends about 2,100 requests a second through proxies. Its first run found four faults that the
simulator's tests had missed:

| Fault | Cause | Fix |
| --- | --- | --- |
| A node with 420 ms of delay kept its leaderships | Its own delay exceeded the 200 ms of the probe before a transfer. In the simulator the sudden delay had always started an election | A slow leader allows 2 s. The test now raises the delay gradually |
| 99% of the searches failed meanwhile | A pull timed out after 250 ms, and each success reset that | Pulls and leader calls add the round trip of the replica's last probe |
| A process that was paused for 80 of every 100 ms was not detected | One probe a second often met it running, and one such sample reset the detector | Four probes a second, of which the second longest in 2 s counts. A normal sample cancels three slow ones |
| The status advised decommissioning a node that only the front servers could not reach | It asked the storage nodes only directly | It also asks through a relay, and front servers report the nodes that they cannot reach |

The second run had 16 cores of a shared 32-core host. After the first 3 s of each fault, no request failed that had a healthy majority.

| Fault | p99 of writes before, ms | Seconds until it first was normal | Later windows outside it |
| --- | --- | --- | --- |
| Front servers cut from the metadata leader | 123, still compiling | 1 | None |
| One storage node cut from it | 18 | 1 | 2 |
| Link between two zones | 17 | 2 | 4, up to 73 ms |
| A zone cut off; then another | 21; 17 | 1; 1 | 3, up to 259 ms; none |
| 60 ms of delay | 21 | 6 | 1, of 74 ms |
| 80% of the CPU time taken | 17 | 6 | 1, of 82 ms |
| 420 ms of delay | 24 | 3 | 1, of 576 ms, during a transfer between two healthy nodes |
| 4 of 12 partitions lost | 17 | 2 | 2, when the rebuilds began |

The runner demands ten normal windows in a row, so it reported the zone link, the 60 ms and the CPU case as misses. Whether their single
slow windows come from the host was not established.

A queue of reads marks a node as slow only if it serves fewer requests than three quarters of the median. Otherwise overload would move
the busiest node's leaderships to nodes that are nearly as busy.

## Under the benchmark's traffic

2 + 6 + 2 nodes served 1,800 operations/s on a virtual machine with 8 cores; one run each.

| Fault | Result |
| --- | --- |
| A preloaded library let one node complete five syncs a second | No failure. Its leaderships left after 8 s, and p99 was back after 9 s, apart from two seconds of up to 136 ms |
| 75 s at 12,000 and 40,000/s, far above the peak | No node counted as slow, and no election |
| 4 of 12 partitions lost | 80% failed, none as overload and 0.4% by timeout. Operations on one vertex failed in 34 to 37% and on two in 53 to 55%, as a third of the keys predicts. Nearly every multi-hop read needs a lost key, and a search needs every partition |
