# Evidence of lost writes, and the limits that remain

## Problem

The manual said of every limit that the server cannot tell it from a correct run. A model's review and a model tester showed that this was false: after all replicas of a partition
returned with old disks, the cluster resumed with 95 of 120 writes, although an index replica had applied all of them and the leader saw that.

## Old disks

| Option | Verdict |
| --- | --- |
| Compare the positions of index replicas with the ends of the logs, before the recovery resumes | **Chosen.** It works before the finalization. An index node that does not respond within 0.5 s is left out, since a recovery must not depend on that tier |
| Compare with the end of the log at the restart | Wrong. A restarted partition still resolves transactions, so the current end counts |
| Count a position of any epoch | Wrong. A replica that was down during an accepted loss would demand consent at every later restart |
| A common commit of all partitions every 30 s, if anything was written and all respond | **Chosen** for unindexed writes. It costs one prepare and one resolve per partition and period, and nothing on an idle cluster |
| That commit with a mutation, as the deletion of a split's source had it | Failed. It entered the change feed with a storage node's wall time, and a restore to a time became ambiguous. It now has only read conditions |
| The commit index from heartbeats, in the metadata leader's memory | Rejected. Old disks mostly follow an outage of all machines, which erases it |

Two cases stay invisible. One is a loss of under 30 s of writes that touched one partition and no running index replica. The other is a return of all storage disks to one moment while no index
node with a later state runs. No remaining disk then differs from that of a power cut at that moment. `RecoveryTraceTest` has both as expected failures.
`LostLogTailTest` has the one for feed cursors, and `LostWriteCacheTest` that for a cache after a loss of under a second.

An old majority that lacks only the periodic commit needs consent although it lacks no write. The digests are sums, and cannot tell.

## A decommissioned majority that was only cut off

A front server without stored state took the first majority that responded. It now holds back its first map until the voters and up to six other storage nodes have returned their stored maps, or 0.5 s have passed, and ignores
the nodes that one of those has decommissioned (`FirstMapCheck`). That costs one more round at its start, and 0.5 s while a node is silent. It covers a paused, downgraded or cut-off majority whenever the server reaches one of those remaining nodes.

A server that reaches only the abandoned majority sees exactly a cluster whose other nodes are down. Waiting for every listed voter would close that for new servers, but no front server could then start or restart
while one voter is down, so the loss of one zone would stop a tier that has no state. It would not protect the servers that already run on that side either. `RestartedMetadataMajorityTest` has the expected failure, and catches `first-map-skip-check`.

## `--accept-data-loss` and whole transactions

The server knows of this loss, and the operator has accepted it. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Complete the transaction | The lost share existed only on the lost replicas. Every participant would have to log all shares, which multiplies the bytes of each commit by its participants, and still fails when all of them lose it |
| Undo the surviving shares | A replica keeps earlier values only in memory, and for seconds. Later acknowledged transactions may have read the shares, so the undo would spread the loss to intact partitions |
| Name the transactions by their outcomes | A partition keeps those of the last minute before a peer stopped, but they have neither participants nor elements, and their ids mean nothing to a client |
| Keep the recent commits with their participants and an element | About 80 bytes per commit and replica for a minute (computed), on the path of every write |
| **Count the shares in the change feed** | A share of a transaction with several ends with their number, usually one byte. Before the repair discards the feed logs, `PartialTransactionScan` merges them, and the metadata leader logs each transaction with too few shares |

The scan starts 10 s before the last commit that a damaged partition has kept, and ends after 30 s. It says so if it has timed out or a log begins later, as after a split. It cannot see a loss that later commits of that
partition have buried, and it was not run on real processes or under load. `RecoveryTraceTest.logsExactlyTheTransactionsThatAreAppliedInPart` has it. Without the feed no record names a transaction's elements, so nobody is told.
The transaction stays partial in either case: the feed has no earlier values for an undo, and not the lost share.

A restore of a followed backup to a time before the loss gives a state of whole transactions. `KnownStorageIssuesTest` and `RecoveryTraceTest` have the expected failure.

## A sole voter's old disk

The list of known bugs took this from [data-loss-consent.md](data-loss-consent.md), which was outdated. A group shrinks to one voter only by an accepted loss, and since then such a voter counts only by its restart record or with
the operator's consent (`Replica.countsAsIntact`). `DataLossConsentTest.oldDiskOfASoleVoterWaitsForConsent` restores that disk while the new voters are silent. What remains is a [memory snapshot](memory-snapshots.md), whose record now expires.

## A foreign directory of release 0.1.0

The review proposed an option for joining a cluster that has an id. None is needed: the first elections after that upgrade need every replica, and the cluster serves only after them. An unnamed directory
with placed replicas that meets a serving cluster is therefore foreign or an old copy, and the node refuses it (`NodeIdentityTest`). One that takes part in the upgrade itself still has nothing but addresses to tell it by.
