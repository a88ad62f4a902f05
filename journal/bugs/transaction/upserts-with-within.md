# Two upserts with one `within()` search both created a vertex

Found by an independent model that tested indexes.

- **Symptom.** 41 of 60 cards got two cases, one `open` and one `escalated`.
- **Cause.** An upsert's claim hashes the values of the new element, so different members of one `within()` took different claims.
- **Fix and cost.** The commit [validates the search](write-did-not-conflict-with-one-that-added-result.md) itself, also under snapshot isolation if it creates a match.
- **Test.** `ConcurrentUpsertTest.secondOfTwoUpsertsWithOneSearchAndDifferentCreationsFails`.
