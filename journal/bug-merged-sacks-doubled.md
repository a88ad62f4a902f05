# Sacks with a merge operator were doubled, or not merged

- **Found by:** an independent model that tested query fixes.
- **How it showed:** On a diamond, `withSack(1,sum).V(a).out().out().barrier().property('x',1).barrier().sack()` returned 4 instead of 2, as did `coin()` or
  `order().by(id).values(k)` before the last barrier. With `select(all)` the sacks stayed 1, and `withBulk(false)` counted too many traversers.
- **Cause:** The fallback split a merged traverser into copies that each had the whole sack, and the next barrier summed them. `select(all)` requested whole
  paths, which keep traversers apart.
- **Fix:** With a merge operator, the fallback splits only for the one step that ignores bulk, and `RebulkStep` joins that step's outputs. A query that
  requests merging gets no paths for `select(all)`.
- **Cost:** Such a query behaves as on TinkerGraph: a filter runs once for a merged traverser, and `select(all)` takes an equal value for the same visit.
  Copies stay apart after `addV()` and `addE()`, and in a branch or loop whose condition has an effect.
- **Test:** `QuerySemanticsTest`, cases "The copies of a merged traverser" and "A label's history".
