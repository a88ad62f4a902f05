# The order of two histories

## Problem

When all storage disks return to copies, the cluster continues a second history. Recovery epochs and Raft terms continued from the copies, so a node that still had the
abandoned history could have the higher ones. A model tester [lost acknowledged writes](../bugs/storage/abandoned-history-wins-after-a-rollback.md) that way. No restored disk knows the
abandoned counters, so the order has to come from outside them.

## Options

| Option | Verdict |
| --- | --- |
| Ancestor epochs in the map; adopt only a descendant | Not built. It needs no clock, but a new map layout and so the finalization. It orders no Raft log, and with an abandoned disk on a voter it only shows that two histories conflict |
| The parent epoch in the unused `baseEpoch` of a confirmed map | Not built. It misses an abandoned history whose last two epochs are both above the current one |
| Deny the vote of a candidate that no other voter knows as a member | Wrong. With one lagging and one old disk, such a candidate can hold the only copy of a write |
| The time of the last unanimous election as a separate key of the vote | Wrong. An uncommitted entry of such an election would outrank committed entries of a later term |
| **Recovery epochs and the terms of unanimous elections follow the wall clock** | Chosen. Every existing comparison then prefers the later history. No format changes, and it works before the finalization |
| **A recovery passes the epoch of any caller** | Chosen. It orders the maps without a clock if a front server or an index node has kept running |
| Only note the callers' epochs for the next recovery | Failed. The recovery ended before the front server's next call, so the leader now starts another one |
| Let the front cache adopt a lower epoch by its timestamp | Built, passed its test, and removed: the previous row leaves no lower epoch |
| Delete the targets of an abandoned split once a serving map lacks them | Built and removed. A target with a state refuses a new import, so they cost only a cancelled attempt, and `PartitionSetTest` requires that they stay |

## Terms

A term has 31 bits within its Raft epoch. At two per second from 2025 they last until 2056, with 2^27 left for elections. A random skip on top of the clock would undo the order for up to 2.4 hours, so it remains only for a clock
that is behind the log or out of range. Equal clock terms split the vote of two concurrent candidates, which `LostMajorityTest` showed; each adds its index among the voters. The target of a split also starts at the clock's term, since its id may repeat.
A term takes up to 5 bytes instead of 1 to 3, and an epoch 9 instead of 5. `bin/simulate --costs` stays within its margins.

If the abandoned history accepted a loss, its Raft epoch is above every term of the current one. That epoch is a time too, so a replica ignores one that began before its own last term. The abandoned replica does not discard
its state by the same rule: with a wrong clock, a deposed leader could then erase the only survivor of an accepted loss. As a voter it stays out until the operator empties its directory (`AbandonedHistoryTest` has the expected failure).

## What remains

- Clocks that are behind the abandoned history's last reboot, split or accepted loss. Logs then have no order, and maps have one only through a running front server or index node. `RollbackTraceTest` has the expected failure.
- A regression: a clock that shows the same second again [repeats a term](../bugs/raft/equal-clocks-repeat-a-term.md), which the random skip made unlikely. That also needs an abandoned disk on a member of the group.
- One clock that was ahead [keeps the counters ahead](../bugs/raft/abandoned-log-wins-after-a-clock-was-ahead.md), so the abandoned history wins until the time has caught up.
- A regression: a node whose clock is ahead [ignores an accepted loss](../bugs/raft/clock-ahead-ignores-accepted-loss.md).
- A regression, which a model tester found on real processes (4 of 4 runs; 0.4.0 resumes). A decommissioned majority boots beside one old or empty disk and holds a unanimous election, whose term is later than the accepted loss.
  That replica then ignores the current Raft epoch, and the cluster stays down until its directory is emptied. The warning advised emptying the nodes with the only current data; it now names both cases.
  The proposed rule, to adopt the higher epoch once the replica's own majority is silent, was not built: after a true rollback and a power cut, it would let the abandoned node win if it boots first. See [the bug](../bugs/raft/decommissioned-majority-outranks-accepted-loss.md).
- Two histories can still share a Raft epoch if the clock returns to the second of an earlier consent.
