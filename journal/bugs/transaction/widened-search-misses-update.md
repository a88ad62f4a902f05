# A write with searches by more than 64 keys missed a phantom

- **Found by:** a model that reviewed `SearchWidener`. No release had the bug.
- **How it showed:** A transaction found no vertex with any of 65 flags, another set one of them on a stored vertex, and both committed.
- **Cause:** The last widening steps keep only the label. A stored vertex matches that already, so no change of it counted as a new match.
  Many term searches of one key were not affected, since they keep a filter on that key.
- **Fix:** Such a condition has `testsEveryKey`, so each write of a property with that label conflicts.
- **Cost:** Those transactions conflict more often.
- **Tests:** `PhantomTest.searchesByManyKeysConflictWithAnUpdateThatAddsAMatch`, and the property in `SearchWidenerTest`.
