# In `g.tx()`, a look-up with `hasNot()` or a top-level `or()` did not guard the addition after it

Found by an independent model that tested indexes.

- **Symptom.** Two transactions each found no account, added it and committed.
- **Cause.** A request that only read was guarded only if storage returned no candidate and the search had a label or filter of its own.
- **Fix and cost.** The searches of every request are [validated](write-did-not-conflict-with-one-that-added-result.md), whatever they returned.
- **Test.** `ConcurrentUpsertTest.commitFailsIfAnotherWriteChangesTheResultOfASearch` and `secondOfTwoUpsertsWithOneSearchAndDifferentCreationsFails`.
