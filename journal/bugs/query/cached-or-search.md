# A repeated `or()` search missed the request's own writes

- **Found by:** two independent models, which tested queries and indexes.
- **How it showed:** `V(a,b,c).not(V().hasLabel(l).or(has(k,v),has(m,v))).property(k,v)` with indexes wrote all three vertices instead of one.
- **Cause:** The executor kept the result of a search until a key of its filter was written. The alternatives of `or()` narrow that result too.
- **Fix:** Every write of a vertex property evicts a result that alternatives have narrowed.
- **Cost:** Such a search runs again after each write.
- **Test:** `QuerySemanticsTest`, cases "A repeated search".
