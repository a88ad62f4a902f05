# Two snapshot upserts both committed if each added its edge and then counted

- **Symptom.** Two transactions ran `V(a).addE('owner').to(V(x)).outV().outE('owner').count().is(1)`, saw 1, and both committed. So did a count after a range or `containing()`.
  The same count before the addition conflicted.
- **Cause.** The transaction's own edge was the match that made the count a [check](../../decisions/snapshot-upsert-rule.md). Only a read with a test for equality was exempt from that.
- **Fix.** If an aggregate's read covers an added edge, the commit repeats the read on the snapshot, which lacks that edge. This replaces the rule for equality.
- **Cost.** One more read at the commit of a snapshot write that aggregates after its addition.
- **Test.** Three rows of `ConcurrentUpsertTest.validatesAllLookupsOfASnapshotUpsert` failed before. A fourth keeps a sum over earlier payments a check.
