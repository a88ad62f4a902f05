# An edge order made a time-ordered traversal quadratic

- **Found by:** an independent model that tested queries.
- **How it showed:** `repeat(inV().outE().where(gt('previous')).by('time')...).dedup()` over 20,000 edges per hop was refused for memory.
- **Cause:** A row was dropped only if an earlier one had a weaker bound. An ordered list arrives newest first, so with `gt` none had.
- **Fix:** Where no step defines the order of the rows, they wait until the end of a chunk, and a later row with a weaker bound replaces them. Chunks
  double in size.
- **Cost:** About log n rows per vertex pass. After a sort, the order decides which traverser `dedup()` keeps, so the work there still depends on it.
- **Test:** `ExecutorWorkTest.followsLaterEdgesInLinearWork`.
