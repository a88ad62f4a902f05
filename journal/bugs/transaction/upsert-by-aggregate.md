# An upsert that matched on a result of `aggregate()` added a vertex every time

Found by an independent model that rechecked the query fixes. The [fix](aggregate-as-value.md) of another bug had caused it.

- **Symptom.** Three identical `mergeV` requests left three vertices.
- **Cause.** A `BulkSet` was now stored as a list, but still compared only as a set.
- **Fix.** It also equals the list of its items, at any depth, and becomes that list when it is set as a vertex property. It still equals the
  sets that 0.2.0 stored for it.
- **Cost.** Unequal lists and maps are compared twice.
- **Test.** `TransactionSessionTest.findsTheStoredResultOfAggregateAgain`.
