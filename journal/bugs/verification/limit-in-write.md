# `has(...).limit(n)` before a write passed too few elements

- **Found by:** an independent model that tested queries.
- **How it showed:** 4 of 10 alerts were taken, when taking one closed others that storage had already selected.
- **Cause:** Storage applied the limit, and the filter was tested again after earlier writes. Two related rules were unsound too: one replaced
  filtered edges by neighbors, which cannot be tested again, and one removed a sort although it is a barrier.
- **Fix:** Where a write can change a later result of the read, that read takes no limit and returns edges. A query that writes keeps its sorts.
- **Cost:** Such a read fetches a whole page. A write to the selected element itself, as in `limit(n).drop()`, keeps the pushdown.
- **Test:** `QuerySemanticsTest`, cases "A limit counts only".
