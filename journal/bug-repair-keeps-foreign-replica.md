# `graph repair --accept-data-loss` replaced two intact replicas with a foreign one

Found by an independent model that tested the operator's tools.

**Symptom.** One node had [another cluster's directory](bug-known-W12-foreign-directory-of-first-release.md) with a larger graph. `graph verify` named the other two nodes as
damaged, and the repair copied the foreign graph over them.

**Cause.** The replica with the most records counted as intact. That holds only if the others are what remains of it.

**Fix.** The comparison keeps the 4,096 smallest record hashes of each replica. If the largest replica lacks most sampled records of one with at least as many copies,
no replica counts as intact, no node is named, and the repair replaces nothing. Trusting the majority there was rejected: two emptied replicas that
then received writes can look the same.

**Cost.** The operator must tell which node is foreign. A foreign graph that has most of the cluster's records, or is thousands of times larger in every partition, is not recognized.

**Tests.** `ForeignReplicaTest`, `HashSampleTest`.
