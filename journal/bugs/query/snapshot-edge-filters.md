# A snapshot write starved although its new edge did not match its check of edges

- **Found by:** an independent model that tested the validation of searches. No release had the bug.
- **How it showed:** Under snapshot isolation, `not(inE('paid').has('status',within('fraud','chargeback')))` followed by a payment with
  `status='ok'` was `RETRYABLE` until its timeout at a busy seller.
- **Cause:** The read counted as the look-up of an upsert if the new edge was within its bounds. Only equalities and inequalities with
  small operands give bounds, so any new edge was.
- **Fix:** `ReadSet` keeps the filters of each such read, and the new edge must pass them too. That left `outside()` starving, which
  storage does not evaluate, so the executor also passes on the filters that follow the read. `EdgeFilters` evaluates them on the new
  edge, with text predicates, `hasNot()` and `not()`, also for a request of `g.tx()` that only reads. `EdgeFilterTranslator` does the same for the fallback's steps.
- **Cost:** Up to 64 filter lists per condition are kept until the commit; above that, the bounds alone decide. A read that the new edge
  does pass is still validated by its bounds. Conditions on more than the edge count as passed, and so does
  `regex()`. Both only cause a conflict that the default isolation has too.
- **Tests:** `CheckThenWriteTest.snapshotChecksAreNotValidatedIfTheAddedEdgeFailsTheirFilters`, which fails without the fix, and
  `snapshotLookupOfTheAddedEdgeIsValidatedAfterOtherChecks`; `SnapshotEdgeCheckTest` for the front server's filters.
  `ConcurrentUpsertTest.validatesAWindowThatAnEarlierRequestRead` has the fallback.
