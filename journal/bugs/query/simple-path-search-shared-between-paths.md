# A `simplePath()` loop got the answer of another path

- **Found by:** the model that tested the queries of 0.4.0 (queries-3).
- **How it showed:** `V(p, q).where(V(k).repeat(out().simplePath()).until(...))` had one answer for both vertices.
- **Cause:** The `ShortestPath` node replaces `TestPath` and reads the earlier path, which two lists of path readers did not know.
- **Fix:** There is one [exhaustive classification](../../decisions/plan-node-traits.md), in which that node reads the history.
- **Cost:** Rows before such a search are not merged.
- **Test:** `QuerySemanticsTest`, case "A loop that runs as a shortest-path search"; `LoopGenerator`.
