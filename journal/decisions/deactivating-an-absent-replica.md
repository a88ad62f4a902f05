# One machine is down, and a second reboots

**Verdict: the idea is safe in the model, with four rules. It is built under feature version 4, and it has a cost in availability.**

## Problem

A rebooted replica is [recovering](raft-core.md#old-and-empty-disks), since its disk may be old. With the third replica down, neither a majority nor a unanimous election
is possible, although two intact replicas run. During a zone outage, any reboot stops the cluster.

## Idea

While A and B run, they commit an entry that deactivates the absent C. It lists an incarnation that no process has, so the rule for [replaced processes](replaced-processes.md) already keeps
C from counting. Every later commit then needs both A and B, so whichever of them stays active has a complete log. The two can hold a **pair election**: a unanimous election that omits C.

The [model](../../verification/models/check_single_reboot.py) extends that of resumed and replaced processes. Only one node loses data or has a second process, and any may reboot. Each rule has a counterexample without it:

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

## What was built

| Question | Choice | Rejected |
| --- | --- | --- |
| How does a rebooted candidate know that the deactivation is committed? | A second entry, which a leader appends only after the first is committed. They list the incarnations -1 and -2, so no format changes, and snapshots carry them | The commit index is not stored. The applied index can be far behind after a power loss, and the rebooted replica often has the longer log |
| Does a pair election end the recovery epoch? | No: within P1 it loses nothing | That would abort every open transaction, and wait for every partition |
| When? | After 30 s without a response to the current leader | 40 s. The simulator showed that the balancing of leaders after a failure starts the count again, up to 10 s later: 3 of 400 seeds had a partition without a deactivation after 43 s |
| Which groups? | Those with exactly three voters | Four voters, as between the two steps of a move, need three of three in the same way. That is not modelled, and lasts a moment, [also during an outage](../bugs/storage/move-during-an-outage-left-four-voters.md) |
| Can C replace A if its process never ended? | No | After B and C commit without A, A and a B with an empty disk would still hold a pair election |

Two parts are argued, and not modelled:

- **Membership changes.** Every configuration that is one change away from {A, B, C} still needs the active one of the pair for a commit, while C does not count. A second change needs the first to be committed, so that replica has it.
- **Timestamps.** A grant lists the incarnation that its leader's log has for each voter, and -1 and -2 match no response. A leader that lacks the deactivation was replaced in an election of two active voters, so one of any two reports a higher term.

## Tests

`DeactivationTest` scripts the traces of the rules, and catches four deliberate bugs. `RandomFaultsTest` deactivates every unresponsive voter at once, amid membership changes, old and empty disks and power losses.
4,000 of its runs passed, with 903 pair elections.
One simulator seed in eight has a minute's outage, then reboots, old and empty disks or second processes of another node, and the first node's return amid random faults.
