# `order().tail(n)` kept the first of several traversers at one element

- **Found by:** the model that tested the queries of 0.4.0 and the model that tested the planner's rules of 0.4.0, as a lead.
- **How it showed:** `V(a, b).as(s).V().order().by(k).tail(1).select(s)` returned `a`, and `b` on the fallback and TinkerGraph.
- **Cause:** `OrderRules.reverseTails` takes the first rows of the reverse order, but a reverse sort is stable too.
- **Fix:** The rule applies only if the read has one input, or if rows at one element cannot differ.
- **Cost:** The other queries of that form read all elements.
- **Test:** `QuerySemanticsTest`, case "The order of ties"; `LoopGenerator`.
