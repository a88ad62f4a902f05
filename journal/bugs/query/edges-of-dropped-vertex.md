# The executor went on along the edges of a dropped vertex

- **Found by:** an independent model that tested queries.
- **How it showed:** `outE().inV().addE(...).sideEffect(select('a').drop())` added 3 edges instead of 1, and `both().sideEffect(drop()).count()`
  differed between the paths.
- **Cause:** The executor tested the results of a read again only for their properties. The fallback skipped every dropped element, also a neighbor,
  which TinkerGraph still emits.
- **Fix:** Both paths skip an edge or a search hit that was dropped before its turn, and keep a neighbor of a page that they have read.
- **Cost:** One look-up in memory per result before a `drop()`.
- **Test:** `QuerySemanticsTest`, cases "A read skips the edges".
