# A loop with a nested barrier saw other writes on the executor

- **Found by:** the scripts of the model that tested queries, when they ran again after the fixes.
- **How it showed:** `addE(l)...repeat(local(both(l).limit(10))).times(1).count()` was 6, but 9 on the fallback and TinkerGraph.
- **Cause:** TinkerPop's loop takes all its input first if its body has a barrier at any depth. The executor did so only for one at the top level.
- **Fix:** In a request that writes, such a loop with several inputs selects the fallback.
- **Cost:** That query runs on the fallback.
- **Test:** `QuerySemanticsTest`, case "A loop with a nested barrier".
