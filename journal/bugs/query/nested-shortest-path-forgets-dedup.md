# A shortest-path search inside a loop forgot its `dedup()`

- **Found by:** the model that tested the planner's rules of 0.4.0 (rules-5), from a lead of the test of queries.
- **How it showed:** `repeat(limit(1).repeat(both().dedup()).until(hasId(b))).times(2)` found `b` twice.
- **Cause:** `ShortestPathRule` took one input per iteration for one input in all.
- **Fix:** A hop with `dedup()` needs a plan whose whole invocation has one input.
- **Cost:** That query runs on the fallback.
- **Test:** `QuerySemanticsTest`, case "A loop that runs as a shortest-path search"; `LoopGenerator`.
