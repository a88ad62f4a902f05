# `g.V([]).drop()` emptied the graph

- **Found by:** the model that tested the planner's rules of 0.4.0 (rules-7).
- **How it showed:** `V(ids)` and `E(ids)` with an empty list selected every element, also in `addE().to()`.
- **Cause:** TinkerPop unrolls the list, and its step then cannot tell it from `V()`.
- **Fix:** `EmptySelections` sees each step of a request before any path runs it. A request that writes is refused, and in a read the list selects nothing; see [the decision](../../decisions/empty-selections.md).
- **Cost:** A program that relied on an empty list for all elements must send `V()`.
- **Test:** `QuerySemanticsTest.refusesAWriteToAnEmptySelection`, `refusesAnEmptyListOfIdsAfterRequestsOfTheSameShape`, and the case "An empty list of ids selects nothing".
