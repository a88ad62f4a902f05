# Conditions before `dedup()` took time for each pair of edges at a hub

- **Found by:** an independent model that tested query fixes.
- **How it showed:** At a vertex with 6,000 edges each way, `not(where(lt('p')).by('opt'))` and conditions with `math()` or `project()` took 5 to 10 s.
  0.2.0 took 0.04 to 0.3 s. The results were right.
- **Cause:** The [fix for skipped errors](bug-known-W6-error-of-pruned-pair.md) tested every pair for which it could not rule out an error.
- **Fix:** A query makes at most 100,000 such tests, and then skips passed edges as 0.2.0 did. One limit covers every kind of condition.
- **Cost:** The older bug remains past the limit, and is a known issue. A timeout of a valid query is worse than a skipped error of a duplicate.
- **Test:** `ExecutorWorkTest.boundsTheSearchForErrorsBeforeDedup` bounds the work units.
