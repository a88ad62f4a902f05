# A filter in a child traversal missed the write for an equal traverser

- **Found by:** a fuzzer of the model that tested queries.
- **How it showed:** `V(a,a,a).union(has(k,v).limit(10)).property(k,w)` wrote 3 times on the fallback, and once on the executor and TinkerGraph.
- **Cause:** Equal traversers merge inside a child traversal. The fallback split them only after the parent step, so the filter ran once for all.
- **Fix:** Before a write, they are also split inside the children of branches, `repeat`, `local`, `optional`, `flatMap` and `coalesce`.
- **Cost:** At first a loop before a write [took exponential time](exponential-loop-before-write.md).
- **Test:** `QuerySemanticsTest`, the nine cases under "A filter in a child traversal".
