# On the fallback, `select(all)` lost visits, and two steps failed for valid input

- **Found by:** the fuzzers of the model that tested queries, with an added comparison of errors.
- **How it showed:** `repeat(as('x').V(a)).times(2).select(all,'x')` had one value at `a`, unless some step read the path. `select(mixed)` flattened a first
  list and had no result after a null. `unfold()` of null and `skip(local, n)` of a smaller map failed.
- **Cause:** TinkerPop's steps. Without the whole path, a traverser takes an equal value for the same visit.
- **Fix:** `HistoryRewriter` and `ItemRewriter` give them the executor's results.
- **Cost:** On the fallback, a query with `select(all)` or `select(mixed)` keeps whole paths, and so merges fewer traversers,
  if the label is on a step that may repeat a value or emit null.
- **Test:** `QuerySemanticsTest`, cases "A step label has one value per visit" and "Items of null".
