# The command of 0.4.0 could not read an audit report with wrong label counts

**Found by** a model tester of the audit of label counts, which caused it. No release had it.

**How it showed.** After the finalization, `graph verify` and `graph repair` of 0.4.0 failed with `did not respond with JSON`. The repair had run, and its report was lost.

**Cause.** `WRONG_LABEL_COUNT` was a new constant of `Difference.Kind`. The old command ignores unknown fields, but not unknown constants.

**Fix.** The report has them in a new field, `wrong_label_counts`. The current command prints the same text as before.

**Cost.** The old command neither prints nor counts wrong label counts, so its `graph verify` may exit with 0 beside them, as it did in 0.4.0. Its `graph repair` corrects them.

**Tests.** `ReplicaComparisonTest.findsAndCorrectsWrongEdgeCounts` and `GraphCommandTest.verifyFailsForAWrongLabelCount`.
