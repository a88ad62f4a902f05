# A group value was multiplied by the number of paths

- **Found by:** the model that tested the planner's rules of 0.4.0 (rules-2).
- **How it showed:** `group().by(k).by(union(outE().values(a).sum(), constant(0)).max())` doubled a sum after two hops.
- **Cause:** TinkerPop passes a merged traverser to the value, and runs that up to its first barrier once. `UnbulkPlanner` did not count a group among the steps that ignore a bulk.
- **Fix:** It splits the bulk before a group whose value has a barrier in a branch or a loop, or any step that ignores a bulk, such as `optional()` with a barrier or `fold(seed, operator)`.
- **Cost:** Such a group runs its value once per path.
- **Test:** `QuerySemanticsTest`, case "The value of a group sees each traverser separately"; `LoopGenerator`.
