# A side effect evaded the value limit, and its edge could never be dropped

Found by an independent model that tested queries.

- **Symptom.** A list grew to 2 MB between `property()` and the commit. Every way to drop its edge or its vertices then failed.
- **Cause.** The fallback kept the mutable list, and the limits on new values also applied to removed ones.
- **Fix.** The fallback copies a written value. A removal checks no value, and the largest removed edge counts toward no limit, so each edge
  can be removed. An update is charged for what it changes, and dropping one vertex may release any number of unique values.
- **Cost.** None.
- **Tests.** `TransactionSizeTest.removesAStoredEdgeAboveTheLimits`, `updatesALargeEdgeRepeatedly` and `TransactionSessionTest.storesASideEffectAsItWasWhenWritten`.
