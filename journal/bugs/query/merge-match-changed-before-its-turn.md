# The executor emitted a match of a merge that had changed before its turn

- **Found by:** the fuzzer of writes with side effects, in the release check of 0.3.0.
- **How it showed:** With two vertices that have `z=1`, `mergeV([z: 1]).V('p', 'q').property('z', 2).count()` gave 4 on the executor and 2 on the fallback. `mergeE()` did the same.
  A match that an earlier result had dropped was emitted, or failed the request if there was an `onMatch`.
- **Cause:** The executor found all matches once. The fallback tests each at its turn, as both do for `V().has('z', 1)`.
- **Fix:** `WriteOperator.mergeMatches` tests each match after the first again, before `onMatch`. The retest that the planner adds after `V().has()` would come too late,
  because `onMatch` is part of the step, and may itself change a key of the search.
- **Cost:** None for an upsert with at most one match. Further vertices are read ahead per batch for their tests.
- **Test:** `QuerySemanticsTest`, case "A merge tests each match at its turn"; `EquivalentFormGenerator` in the differential test.
