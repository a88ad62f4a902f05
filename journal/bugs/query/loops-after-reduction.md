# The executor kept `loops()` after a reduction, and modulated a selected null

- **Found by:** an independent model that followed the leads of other testers.
- **How it showed:** `until(count().loops().is(2))` and `inject([k:null]).select('k').by(constant(1))` differed from the fallback and TinkerGraph.
- **Cause:** The executor reads the counter from the loop, not from the traverser. Its `select()` had no case for null.
- **Fix:** `loops()` after a reduction selects the fallback. `select()` of one key passes null unchanged.
- **Cost:** `select(key).by()` looks the key up twice.
- **Test:** `QuerySemanticsTest`, cases "A reduction has no loop counter".
