# Two snapshot upserts both committed if a later step discarded the only match

- **Symptom.** `where(outE('status').order().by('time').tail(1).has('state', 'open').count().is(0)).addE(...)` added two open edges if an older edge was open and the newest closed.
  So did a `limit()` that storage does not apply, `skip()` or `dedup().by()` before a filter, and `where(outE().dedup().by(key))` over edges without that key. The forms with `not()` and `coalesce()` held.
- **Cause.** An aggregate with a match is a [check](../../decisions/snapshot-upsert-rule.md), which is not validated. The test for a match ignored the steps that select rows by position, so a discarded
  edge counted. The filter of a `by()` was added only before an explicit aggregate, and not before the end of a `where()`.
- **Fix.** `EdgeEvaluator.testResult` counts. A passing edge is a match only if more edges pass than are skipped, and fewer fail than the window holds.
- **Rejected.** Treating every such step as an unevaluated condition would make `tail(10).values('amount').sum()` conflict at a busy vertex.
- **What remains.** Each list is counted by itself, and only its first page, or 256 edges if the neighbors decide. One count over all lists of a step would take a batch of checks with one window
  each for an upsert. A `skip(n).count()` without a filter between them is a count with a threshold, and stays a check.
- **Tests.** `ConcurrentUpsertTest.validatesALookupWhoseOnlyMatchALaterStepDiscards` failed before in every row. `admitsACheckWhoseMatchNoStepDiscards` guards the checks, and
  `validatesALookupWhoseMatchAnEdgeOfAnotherListDisplaces` is expected to fail.
