# Two snapshot upserts both committed if the look-up had several parts, or tested the neighbor

- **Symptom.** `coalesce(bothE('linked').where(otherV().hasId(b)), addE('linked').to(V(b)))` at `a`, and its mirror image at `b`, left two edges.
  So did a look-up of two labels, an `or()` of two indexes, `V(x, y)`, and a range followed by a test of the neighbor or by `regex()`.
- **Cause.** The commit validated only the list or search that covered the transaction's own element, while the other upsert's element was in
  another one. After a range, an undecided filter validated only the pair of vertices.
- **Fix.** [One rule](../../decisions/snapshot-upsert-rule.md): a transaction that creates an element which one of its look-ups may have found validates all of them.
- **Tests.** `ConcurrentUpsertTest.validatesAllLookupsOfASnapshotUpsert` runs each case on both engines, in one request and in two, in both
  commit orders. Eight rows of `validatesAWindowThatAnEarlierRequestRead` asserted the duplicate, and now assert the conflict.
