# A filter in a child traversal missed the write for an equal traverser

- **Found by:** a fuzzer of the model that tested queries.
- **How it showed:** `V(a,a,a).union(has(k,v).limit(10)).property(k,w)` wrote 3 times on the fallback, and once on the executor and TinkerGraph.
- **Cause:** Equal traversers merge inside a child traversal. The fallback split them only after the parent step, so the filter ran once for all.
- **Fix:** Before a write, they are also split inside the children of branches, `repeat`, `local`, `optional`, `flatMap` and `coalesce`.
- **Cost:** On the fallback, a loop that feeds a write does work for each path instead of each vertex, which can be exponential in its depth
  (not measured). A `dedup()` or a full barrier between the loop and the write keeps the merging.
- **Test:** `QuerySemanticsTest`, the nine cases under "A filter in a child traversal".
