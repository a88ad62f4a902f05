# Two snapshot upserts both committed if a later step discarded the only match

- **Symptom.** `where(outE('status').order().by('time').tail(1).has('state', 'open').count().is(0)).addE(...)` added two open edges if an older edge was open and the newest closed.
  So did a `limit()` that storage does not apply, `skip()` or `dedup().by()` before a filter, and `where(outE().dedup().by(key))` over edges without that key. The forms with `not()` and `coalesce()` held.
- **Cause.** An aggregate with a match is a [check](../../decisions/snapshot-upsert-rule.md), which is not validated. The test for a match ignored the steps that select rows by position, so a discarded
  edge counted. The filter of a `by()` was added only before an explicit aggregate, and not before the end of a `where()`.
- **First fix, which failed.** A passing edge was a match if more edges passed than one step skipped, and fewer failed than the window held. That missed two skips, `skip(n).count()`,
  a window over several lists, the edges beyond the first 256, and the transaction's own edge, which displaces a stored one.
- **Fix.** A match [must be proven](../../decisions/snapshot-upsert-rule.md#decision). Every edge that was not tested counts as failing.
- **Rejected.** Treating every such step as an unevaluated condition would make `limit(10).values('amount').sum()` conflict at a busy vertex.
- **Tests.** `ConcurrentUpsertTest.validatesALookupWhoseOnlyMatchALaterStepDiscards` and `exemptsAWindowOnlyIfItProvablyHasAStoredMatch`. Ten of their rows failed after the first fix.
  `admitsACheckWhoseMatchNoStepDiscards` guards the checks.
