# A hit of `call('search')` was not tested again

- **Found by:** the model that tested the planner's rules of 0.4.0 (rules-1).
- **How it showed:** A write acted on a hit that the write for an earlier hit had dropped or changed.
- **Cause:** `Plans.createRetest` had a default that covered `TermSearch`, and the fallback only skipped dropped hits.
- **Fix:** Both paths test the search's own `TermFilter` at the turn of each hit. The switch has no default.
- **Cost:** One test per hit, only in a request that writes.
- **Test:** `QuerySemanticsTest`, case "A hit of call('search') is tested again".
