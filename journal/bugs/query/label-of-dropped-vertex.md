# On the executor, a dropped vertex failed `hasLabel()`

- **Found by:** the fuzzers of the model that tested queries, when they ran again after the fixes.
- **How it showed:** `V(a).sideEffect(drop()).hasLabel('account').count()` was 0, but 1 on the fallback and TinkerGraph.
- **Cause:** The filter asked the transaction, for which the vertex no longer exists.
- **Fix:** It tests the label that the executor keeps for a dropped vertex.
- **Cost:** None.
- **Test:** `QuerySemanticsTest`, cases "A dropped vertex keeps its label".
