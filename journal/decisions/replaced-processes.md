# A replaced process must not vote

## Problem

Release 0.1.0 binds each response to the incarnation that asked, and activates a new incarnation by an empty log entry. It
never deactivates the old one, because it assumes that a restart ends the old process. If that process was only paused, it
still believes that it is active. On the Raft core of 0.1.0: A is paused and replaced, the replacement commits x with L, the
first process wakes, and it elects C, which lacks x.

## Options

| Option | Verdict |
| --- | --- |
| Refuse a second process when it registers | Built too, but no protection: a paused process is past its registration, and Raft messages need none |
| Each replica remembers the newest incarnation that it has heard from | Ids are random, so they have no order, and C may never have heard from the replacement |
| Entries list ids; count only the id that the receiver's log lists last | Unsafe in the model after 83,062 states: a later unanimous election lists the first process again |
| Entries list ids; a response carries its activation index, and counts unless a later entry lists another id | Chosen. Safe in 1.2 million states of the model |

[raft-core.md](raft-core.md) kept the ids out of the log because a snapshot would hide them. A log base, and so each
snapshot, now carries three numbers per node: the last listed id, its index, and the last index that lists another id. That
answers the rule exactly. Former members stay in that table, since a process may outlive its removal and be added again.

Timestamp grants carry the same numbers for each voter, and the client applies them to the confirmations.

## What else the rule needs

- **A unanimous election activates nobody until every voter has stored its first entry**, or the entry is committed. The cost:
  after a power failure in which one node also lost its disk, a partition waits for that node's snapshot. Release 0.1.0
  served meanwhile.
- **A candidate requests votes after its sync.** No execution needs this until a process can resume an incarnation, but the
  order is easier to keep than to restore. It made `electsLeaderOnDisksSlowerThanElectionTimeout` fail: the voters' syncs
  no longer overlap the candidate's, so it timed out. It now adds twice the duration of its own sync to its timeout.
- **A start writes the last frame again.** After a failed fsync Linux marks the pages clean, so the next process reads a frame
  that a second fsync does not write.

To resume an incarnation after a process restart, a record would hold the incarnation and `Replica.activationIndex`. The
log already decides whether that pair still counts.

## Evidence

The simulator's fault "second process" pauses a storage node, gives its address to an empty machine, and wakes it on one side of
a partition. Without the rule the 103rd seed failed; without the second write of the last frame, the 72nd. The other rules
need executions that are scripted in `ReplacedProcessTest` and `TimestampTraceTest`, and their deliberate bugs name those tests.
