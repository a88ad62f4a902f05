# The upgrade accepts another cluster's directory of 0.1.0 (fixed in part)

**Found by** an independent model that reviewed the project's records.

**How it showed.** Two clusters of 0.1.0 had 60 and 300 vertices. The first was upgraded with the second's directory for `storage1`. All nodes became
ready, and scans returned foreign vertices in place of its own (one run on real processes).

**Cause.** Release 0.1.0 stored no cluster id, and Raft takes an equal term and index for an equal log.

**Fix.** Every storage node of 0.1.0 stored the addresses of the metadata replicas. If a directory has no identity file and `--metadata` lists none of
them, the node opens no replica until most nodes of that list have compared them with their own. It exits if they differ, and continues if the whole
cluster has moved. An upgrade with unchanged options makes no such call. In the first attempt, `cluster start` took the unopened replicas for empty ones
and gave up, which `StoredDataTest` showed.

**Cost.** One new message. After a move, the upgrade waits for most nodes of `--metadata`, which must run 0.3.0.

**What stays open.** Two clusters that had the same addresses, one after the other. These options were argued, and none was built:

| Option | Objection |
| --- | --- |
| Compare a log entry of equal term and index | The logs may share none, and every upgrade would wait for the comparison |
| Refill every directory that has no identity file | At the upgrade no directory has one |
| Compare all replicas before the first request | The upgrade would wait for a full scan, and one or two replicas have no majority |

In that run, `graph verify` exited 1, named `storage1` for all three partitions, and said to restart it with an empty directory.

**Tests.** `NodeIdentityTest.refusesTheUnnamedDirectoryOfAnotherCluster`, which failed before, and `acceptsUnnamedDirectoriesThatHaveAllMoved`.
The case with the same addresses is marked as expected to fail.
