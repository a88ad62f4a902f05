# The result of `aggregate()` was stored without its duplicates

Found by an independent model that tested transactions.

- **Symptom.** A write acknowledged `[10, 10, 10, 20]`, and later reads returned `[10, 20]`.
- **Cause.** TinkerPop's `BulkSet` is a multiset that implements `Set`, so it was encoded as a set.
- **Fix.** It is encoded as a list. Encoding stops at the value limit, since a count can be huge.
- **Cost.** None.
- **Test.** `TransactionSessionTest.storesASideEffectAsItWasWhenWritten`.
