# Old disks resumed without consent, although an index replica had the lost writes

Predicted by a model's review, and shown by an independent model tester (case 0.4.0-deletes-K4).

**Symptom.** All replicas of a partition returned with old disks. The cluster served 95 of 120 writes, and the index replica's rebuild discarded the only trace.

**Cause.** A recovery compared only the commits that partitions have in common.

**Fix and cost.** It also compares the positions of the index replicas (`IndexEvidence`), and a periodic common commit exposes unindexed writes (`PeriodicCommit`); see [the decision](../../decisions/evidence-of-lost-writes.md).
A deliberate return of all storage disks to a copy now needs `cluster recover --accept-data-loss` if index nodes have seen later writes. `SplitFaultTest.replicaOfALostSplitJoinsNoTargetThatReusesItsId` does that, and now gives the consent.

**Test.** `RecoveryTraceTest`, which catches `recovery-skip-index-evidence` and `recovery-skip-periodic-commit`.
