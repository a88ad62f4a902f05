# One machine is down, and a second reboots

**Verdict: the idea is safe in the model, with four rules. It is not built, and it has a cost in availability.**

## Problem

A rebooted replica is [recovering](raft-core.md#old-and-empty-disks), since its disk may be old. With the third replica down, neither a majority nor a unanimous election
is possible, although two intact replicas run. During a zone outage, any reboot stops the cluster.

## Idea

While A and B run, they commit an entry that deactivates the absent C. It lists an incarnation that no process has, so the rule for [replaced processes](replaced-processes.md) already keeps
C from counting. Every later commit then needs both A and B, so whichever of them stays active has a complete log. The two can hold a **pair election**: a unanimous election that omits C.

The model extends that of resumed and replaced processes. Only one node loses data or has a second process, and any may reboot. Each rule has a counterexample without it:

| Rule | Without it |
| --- | --- |
| The deactivation is committed | Only B has it. A wins term 2 with C, and loses its disk. B wins term 2 with the new A |
| No later entry in the candidate's log lists C | C rejoins and commits x with A. A loses its disk, and elects B, which lacks x |
| C is never one of the pair | With A deactivated, B wins term 2 with A's first process, and C with its second |
| One of the pair counts as active in the candidate's log | An old copy of A wins with a deactivated C, and lacks a commit of A's successor and B. The trace has two deactivations |

Either of the pair may be the candidate, and votes compare logs as usual. My first form let only the active replica lead. But a leader that reboots often has
the longer log, and would deny its vote forever.

## Evidence

| Faults | Terms; log length | Result |
| --- | --- | --- |
| An empty disk, from before the deactivation | 2; 3 | Safe in 135,535 states |
| An empty disk, and the third's return | 2; 4 | Safe in 110,849 |
| The same, and a reboot | 2; 4 | Safe in 1,050,640 |
| A second process with an empty or old disk, and the third's return | 2; 4 | Safe in 934,328 |
| An empty disk; a second process. No write and no return | 3; 2 before the first entries | Safe in 61,580; 538,215 |
| A second process, three reboots, a resume and two deactivations | 5; 8 | Safe in 30,000 random histories |

With C silent and one reboot, a write commits with pair elections, and in no execution without them.

Four larger searches did not finish within 2 GiB or were stopped: a second process together with a reboot, twice, and three terms with rejoin entries, twice. Only the random histories cover those,
and they are weak: they needed 22,011 histories for the fourth rule. They found no violation when a replaced process may be the active one, so the words "in the candidate's log" are a precaution.
The model has three fixed voters, and no membership changes, snapshots, timestamp confirmations or recovery epochs.

## Costs

- **C's return no longer helps if A dies first.** Today B and a C that was only paused, cut off or restarted elect a leader. After the deactivation, no execution commits without A. This is the
  option "demote a silent voter, for availability" that the Raft core rejected. So deactivate only after a long silence, such as 30 s, after which C has probably rebooted or died.
- **Two faults do more harm.** With second processes of both A and B, each first process wins a pair election with the other's copy. That is beyond P1, and today's rules fail there too, but only with the vote of C.

## Before it is built

Extend the model with a replica's move, since a repair begins 45 s after C's silence, and with the confirmations of timestamps. The entry and the new kind of election need a feature version.
