# The fallback stopped merging traversers after `select(all)`, sorts and unions

- **Found by:** an independent model that tested query fixes.
- **How it showed:** On 12,000 edges, five hops before `select(all,'a')` timed out, three sorts of `union(out(),in())` ran out of memory, and two
  unions before `count()` took 11 s. 0.2.0 answered each in under a second.
- **Cause:** The fixes for [label histories](label-history-and-null-items.md) and [order](order-of-options-and-duplicates.md)
  applied to more queries than needed them.
- **Fix:** `HistoryRewriter` keeps whole paths only if TinkerPop could miscount the visits of the label. `SequenceRewriter` treats a branch that ends in a
  move as a move, and lets traversers merge if `OrderDependence` finds that a count, an extreme or `dedup()` discards their positions.
- **Cost:** None. A sort or branch after a sort still holds each input if the query returns, limits, folds or sums its results.
- **Test:** `QuerySemanticsTest.mergesTraversersOnTheFallback` bounds the work units.
