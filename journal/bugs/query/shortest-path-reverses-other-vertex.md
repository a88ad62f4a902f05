# A shortest-path search tested `otherV()` at the wrong end

- **Found by:** the model that tested the queries of 0.4.0 (queries-2).
- **How it showed:** `repeat(bothE().where(otherV().hasLabel(x)).otherV().simplePath()).until(...).limit(1)` invented and missed paths.
- **Cause:** `ShortestPathRule` copied the edge filters into the backward hop, where the other end is the source of the forward hop.
- **Fix:** Such a search has no backward hop. Leaving the loop as written would have been right too, but enumerates paths. A backward hop also describes its own later filters to snapshot isolation, instead of those of the forward hop; no test shows that.
- **Cost:** Such a search runs from its first vertex only.
- **Test:** `QuerySemanticsTest`, case "A loop that runs as a shortest-path search"; `LoopGenerator`.
