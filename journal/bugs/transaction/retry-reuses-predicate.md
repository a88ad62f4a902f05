# The retry of a write with `where(P)` ran another query

- **Found by:** an independent model that tested concurrent writes.
- **How it showed:** Eight concurrent writes with `where(neq('buyer')).by('role')` on the fallback were acknowledged, and none was stored.
- **Cause:** TinkerPop's `where()` overwrites the operand of its predicate for each traverser. The next attempt got the same object, and took the last
  compared value for the step label.
- **Fix:** Each attempt gets a copy of every predicate, as it already did of every collection.
- **Cost:** One shallow copy per predicate.
- **Test:** `TraversalBuilderTest.buildsTheSameTraversalForEachAttempt`.
