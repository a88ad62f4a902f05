# Consent to data loss

## Problem

In release 0.1.0 a unanimous election also succeeds when most voters are empty, and `node decommission` shrinks a group around
a dead majority. Both lose acknowledged writes without a question. A waiver stayed in memory until the waived node spoke, and
the last-replica guard trusted a voter that was in the middle of a snapshot.

## Telling a lost majority from a first start

| Option | Verdict |
| --- | --- |
| A majority must have a log | Blocks a first start whose leader crashed before it replicated entry 1 |
| A majority must have a term above 0 | An empty replica adopts a term from the first denial |
| Either of them | Passes a refilled disk that has received only a part of the log |
| A durable flag, `isIntact`: set by a vote that creates the group, and before the first activation | Chosen. It costs a refilled replica one sync |

The election needs so many intact voters that every majority includes one. That is 2 of 4 and 1 of 2, so a group in the middle
of a move is not stopped without need. A majority of *old* disks passes; the state machines are told of every election
without an active majority so that they can compare partitions.

A data partition can be created only until the cluster first serves. The metadata partition has no such authority above it:
three empty voters look like a new cluster until a surviving node tells them its cluster id, about a second later. Waiting
that long would slow every first start. So they do create the group, but it is unreachable for the survivors until then, and
its leader then commits an entry that empties every replica. Merely refusing requests would let that group overwrite the
first original disk that the operator brings back.

## Starting a new history

The high 32 bits of a term are an epoch. A separate field would have had to be compared wherever terms and log positions are,
and stored in every record. With the epoch in the term, Raft's own rules make the old history lose every election and every
append. A replica that sees a higher epoch stops being active and intact. It keeps its state only if the leader's log
matches at or after its last committed or applied entry. Discarding always is simpler, but would leave one copy where five
voters had two.

A counter cannot number epochs when all replicas are empty, so the command supplies the time as a lower bound. A wrong clock
matters only if it repeats the epoch of a partition that has lost all its replicas.

Old disks start no epoch, and the simulator found what that breaks in 2% of its seeds with lost majorities: a replica that was
added in the forgotten interval kept its state when it was added again, because the old disks repeated a term. Such an election
now skips 1,024 to 17,407 terms, and a learner or recovering replica whose applied entries the leader contradicts discards them.
At first every discard took a new incarnation. That voided the very election that had caused it, so only a replica that has
acknowledged something to its leader takes one.

## Waivers

The front server surveys the storage nodes and sends one replica a waiver that names the remaining incarnations and its
term. It expires after 3 s; an acceptance of data loss is one election. The first version sent it to every replica. They all
had a complete pre-vote waiting, campaigned in the same tick, and a unanimous election survives no second candidate: 3 of
2,000 simulator seeds missed their deadline. The second version chose any replica with the longest log, which the first voter
then denied 20 times in order to win itself.

A node that the cluster map lists as lost is still not waited for, without a command. That is a committed and final decision
rather than a waiver, it never lets empty disks win, and without it each restart during a rebuild would need the operator.

Waiving every unreachable voter once the operator names one would keep the 0.1.0 procedure of one command per dead node. With
five voters it loses a write when one is dead, one has an old disk and one is merely cut off. So the command takes several names.

A decommission at first examined only the partitions that the map places on the named nodes. Seed 1113 of 2,000 lost a majority just
after a move: the map had finished it, and the surviving logs still listed the former replica as a voter. The status advised to
decommission that node, and the command skipped the partition. It now also examines the partitions whose longest log lists the node.

The guard of the last replica now asks for a leader on another node, which proves a majority and a whole state at once.

## Remaining weakness

Dead voters leave the configuration, so a group can have one voter until its rebuild. A copy of that disk which is restored
later elects itself. Such a replica first listens for 1.5 s, which suffices unless it is also cut off. That is closed since: it
[counts only by its restart record or with consent](evidence-of-lost-writes.md#a-sole-voters-old-disk).
