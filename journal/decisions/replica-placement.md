# Replica placement

## Problem

Replicas must be rebuilt, moved and drained with no operator action, while any node, the one that coordinates included, may
fail in the middle. A node deletes a replica when the cluster map no longer lists it, so a wrong step destroys data.

## Who drives a move

| Option | Verdict |
| --- | --- |
| The metadata leader sends add, promote and remove to each group | Needs a stored state machine per move, and fencing of a deposed coordinator |
| **The map states the goal, and each group's leader steps towards it** | Neither side keeps state, so either may change at any time |

A move adds a node to a placement and marks another as retiring. The group's leader adds a learner, promotes it, removes the old
voter, and reports the placement as settled. Only then does the map drop the old node. Two races needed rules:

- A new leader with an old map would undo a finished move. It fetches a confirmed map before each step.
- A delayed "settled" could end a later move. Heartbeats carry the map version under which they were made, and count only if the
  placement has not changed since. Comparing with the version of the whole map is simpler, but each finished move would void the
  reports of all others.

The metadata partition moves by the same code. Nodes are configured only with its first voters, so every storage node stores
where it last saw the partition and refers callers there.

## Policy

- **Rebuild delay 45 s.** It must exceed a restart and the 30 s pauses of the fault tests. A needless rebuild costs only I/O.
  Silence is counted in ticks, so a clock jump of the metadata leader fails no node.
- **Nothing waives a vote automatically.** Only `node decommission` of a node that is down does.
- **Leader counts** are evened out along the shortest chain of transfers. Single transfers get stuck when the fullest and the
  emptiest node share no partition, which is the usual case with 6 replicas per node among 60 nodes.
- **Leader load** uses exchanges that keep the counts, on 30 s averages, for a gain of at least 15%, because a new leader has cold
  caches. The thresholds are guesses; the rule is tested in the planner only and its gain is not measured.
- **Index shards don't split.** An added index node becomes a further replica, which adds search capacity but not space.

## Measurements

In simulation, with a commit every 10 ms, growing from 6 to 9 nodes and back, and restarting every node in turn, never left
200 ms between two commits (`PlacementSimulationTest`).

Real processes on one host, 1 million edges, 12 partitions, `bench run` at 500 operations/s for 230 s. The host's load average was
60 to 105 on 32 cores, so the times are upper bounds and the latencies mean little.

| Step | Time |
| --- | --- |
| 6 to 9 storage nodes: three `cluster add`, then until replicas and leaders are even | 20 s, then 20 s |
| Decommission those three at once | 10 s |
| `kill -9` one node, until its replicas are rebuilt | 51 s, of which 45 s are the delay |
| Restart five nodes in turn | 24 s |

No request failed, no answer was wrong, and `index verify` was clean. The logs show no election under that overload beyond those
of the transfers, stops and the kill. The worst traversal p99 of any second, 1.5 s, came when leaders moved to the three new
nodes, probably because their JVMs and caches were cold; nothing warms a node before it leads.

That log was too short to need a snapshot, so a second run used 4 million edges on 3 nodes (load average 20). Draining a node
into a new one took 14 s and 7 snapshots, and a node restarted with an empty disk was ready after 9 s, again with no failed
request or wrong answer.

**A bug that only the real run showed.** `cluster stop` signals all nodes at once, and they handed leadership to each other for
the whole 2 s timeout: 1,327 elections. A stopping node now declines to campaign.

## Successors with three partitions per node

Each node's partitions had the same two followers. On 30 machines, one of them took over two of a killed node's three partitions, and its reads rose from
370,000 to 620,000 keys a second, which saturated it. Each further pair of partitions now has other followers, if the cluster has six nodes. Each loop paces its own Raft
messages, so we expect few further frames; that was not measured by itself. The cost is that more pairs of nodes share a partition: 10 of the other 59 in place of 4.
