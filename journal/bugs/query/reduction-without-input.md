# On the fallback, `optional()` and `local()` ran a reduction without an input

- **Found by:** an independent model that tested queries.
- **How it showed:** `optional(outE().count())` returned `[0, 1]`, and `optional(outE().count().is(0).addV('alert'))` committed an alert at a vertex
  with edges.
- **Cause:** TinkerPop's two steps poll their child before they give it a traverser. TinkerGraph has the same results.
- **Fix:** `PerInputStep` replaces them where the child has a barrier.
- **Cost:** None.
- **Test:** `QuerySemanticsTest`, cases "The child of local() or optional()".
