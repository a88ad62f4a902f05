# The upgrade accepts another cluster's directory of 0.1.0 (not fixed)

**Found by** an independent model that reviewed the project's records.

**How it showed.** Two clusters of 0.1.0 had 60 and 300 vertices. The first was upgraded with the second's directory for `storage1`. All nodes became
ready, and scans returned foreign vertices in place of its own (one run on real processes).

**Cause.** Release 0.1.0 stored no cluster id, and Raft takes an equal term and index for an equal log.

**Why it is open.** These options were argued, and none was built:

| Option | Objection |
| --- | --- |
| Compare the addresses in the stored cluster map | Only metadata voters store one, and addresses may change |
| Refill every directory that has no identity file | At the upgrade no directory has one |
| Compare all replicas before the first request | The upgrade would wait for a full scan, and one or two replicas have no majority |

In that run, `graph verify` exited 1, named `storage1` for all three partitions, and said to restart it with an empty directory.

**Tests.** `NodeIdentityTest.refusesTheUnnamedDirectoryOfAnotherCluster`, which is marked as expected to fail.
