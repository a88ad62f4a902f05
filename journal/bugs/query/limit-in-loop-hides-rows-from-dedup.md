# `dedup().limit(n)` in a loop depended on the batch size

- **Found by:** the model that tested the planner's rules of 0.4.0 (rules-3).
- **How it showed:** With more than 4,096 neighbors, a later iteration passed vertices that the first should have recorded.
- **Cause:** A full range stopped its input, although the `dedup` before it keeps its state for later iterations.
- **Fix:** Such a range consumes all input and asks for all rows, also if the `dedup` is in a branch. `Operators` decides that from the scope, so a `local()` in a loop still stops early. An ordered read then reads on until its end.
- **Cost:** Such an iteration reads all neighbors, as TinkerPop does.
- **Test:** `AccessPathDifferentialTest.matchesTinkerGraphInLoopsOverSeveralBatches`, on a vertex with about 5,000 edges.
