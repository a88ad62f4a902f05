# `bothE().dedup().otherV().hasId(v)` returned a vertex that the steps exclude

- **Found by:** an independent model that tested queries.
- **How it showed:** Adding `hasId('a')` produced `a`, although the only result without it was `b`.
- **Cause:** The test was pushed through `dedup()`, but `otherV()` depends on which traverser of an edge passed.
- **Fix:** For both directions, the look-ahead for the other vertex ends at `dedup()`.
- **Cost:** That query reads whole lists.
- **Test:** `QuerySemanticsTest`, cases "After dedup(), otherV()".
