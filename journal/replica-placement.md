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

