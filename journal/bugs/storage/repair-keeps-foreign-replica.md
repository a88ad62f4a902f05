# `graph repair --accept-data-loss` replaced two intact replicas with a foreign one

Found by an independent model that tested the operator's tools.

**Symptom.** One node had [another cluster's directory](foreign-directory-of-first-release.md) with a larger graph. `graph verify` named the other two nodes as
damaged, and the repair copied the foreign graph over them.

**Cause.** The replica with the most records counted as intact. That holds only if the others are what remains of it.

**Fix.** The comparison keeps the 4,096 smallest hashes of the vertex ids of each replica. If the largest replica lacks a sampled id of one with more copies, or most of one with as many,
no replica counts as intact, no node is named, and the repair replaces nothing. Trusting the majority there was rejected: two emptied replicas that
then received writes can look the same.

**Failed attempts.** Hashes of whole records made damaged majorities look foreign. Requiring that most records are missing did not fix the case on real processes: Raft had appended most of the cluster's entries to the foreign log.

**A much larger foreign replica** was still kept, as another tester showed with 20 against 600,000 vertices: none of the majority's hashes was in the range of
its sample, which counted as having them all. The largest replica is now scanned a second time for the others' sampled ids, if it would outvote them.

**Cost.** The operator must tell which node is wrong, also if a damaged majority has a vertex that the intact replica lacks. A foreign replica that has all sampled ids of the others is not recognized.

**Tests.** `ForeignReplicaTest`, `HashSampleTest`.
