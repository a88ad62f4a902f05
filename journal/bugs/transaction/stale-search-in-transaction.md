# A search in `g.tx()` silently returned stale vertices

Found by an independent model that tested indexes.

- **Symptom.** With `containing()`, `hasNot()`, an unindexed `or()` or a sort, a search returned the vertex that had matched at the snapshot
  and missed the one that matched now, without the documented `RETRYABLE`. So did `g.E().has()`.
- **Cause.** The search is repeated at the latest snapshot, but only the ids that pass storage's filters were compared. Scans without
  such a filter and edge scans were not repeated at all.
- **Fix.** Every search and scan is compared. Edges are compared whole. For a vertex, the keys that differ are recorded, and the request
  fails when it reads one.
- **Rejected.** Comparing whole vertices would fail each look-up of a busy vertex because of keys that the query never reads. A first
  version also counted the reads of earlier requests, and so failed searches that did not read the key.
- **Cost.** In `g.tx()`, a label scan or an edge scan reads twice, and fails once an element was added to its result.
- **Test.** `TransactionSessionTest.failsASearchWhoseLaterStepsTestAChangedElement`.

## Elements that the transaction had written

Found by an independent model that tested that fix.

- **Symptom.** A transaction set key A of a vertex, another client changed key B, and `has(A).has(B)` gave the old answer.
- **Cause.** The stored search lacks A at both snapshots, so its results were equal. Searches by a unique value and edge scans had the same gap.
- **Fix.** `WrittenElementComparison` reads such elements at the latest snapshot. A vertex is compared with the transaction's writes applied, an edge whole.
- **Cost.** In `g.tx()`, each search reads again the stored elements whose written keys it tests and accepts.
- **Regression.** The first version read all parallel edges once per changed edge, and overloaded a partition at 10,000. Each list is now read once.
- **Test.** `WrittenElementSearchTest`.
