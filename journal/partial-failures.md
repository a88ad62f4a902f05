# Placement under partial failures

## Problem

On six storage nodes in three zones, release 0.1.0 failed 67% of requests when one node's packets were delayed by 420 ms, and 94%
when a second zone was cut off after a rebuild had put two replicas into it. One cut link made it rebuild a working node. Placement
knew only whether the metadata leader received heartbeats.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Whose view counts | Raft's view of followers: it has no latencies, and omits index nodes and empty nodes | One probe a second to each node that shares a partition; metadata replicas probe all |
| Disk latency | A probe file: one more sync a second on every node | The age of the log's sync in progress, sampled four times a second. An idle node therefore never counts as slow |
| The limit | A fixed one: distant zones or uniformly slow disks would exceed it everywhere | A margin above four times the median node |
| Where the verdict lives | The metadata leader's memory: that leader may be the slow node. Reordered replicas: the old order would be lost | A list in the cluster map |
| Consent to a shared zone | A new option | `node decommission`, which already states that the node will not return |

The limits are estimates, and were tested only in the simulator.

## What failed

With the metadata leader as the delayed node, the first version completed 51 writes in 5 s instead of about 90, still 15 s into the
fault. The node lost its leadership by election, got it back after 3 s as the preferred leader, and lost it again. Each change
restarted the detector, which needs 4 s. A leader now probes the target before a transfer, and gives up above 200 ms.

After the status waited for a new leader's first heartbeats, it still advised a decommission, because the outages had been listed
during the election. They are now listed again if there were any.
