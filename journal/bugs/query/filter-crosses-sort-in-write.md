# In a write, a filter moved in front of a sort, a barrier or `dedup()`

- **Found by:** an independent model that tested queries.
- **How it showed:** On the fallback, `order().by(k).has('tag',t).out().property('tag',t)` marked 2 of a chain of 5 vertices.
- **Cause:** Pushdown evaluated the filter before any write, although the sort makes it see the writes for earlier traversers. The fallback also
  crossed `barrier()`, and both paths `dedup()`.
- **Fix:** In a query that writes, each of these steps ends the look-ahead of a read.
- **Cost:** There, a filter after such a step uses no index.
- **Test:** `QuerySemanticsTest`, cases "In a write, a filter stays".
