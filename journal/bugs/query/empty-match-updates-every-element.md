# A merge with an emptied match updated every element

- **Found by:** the model that tested the planner's rules of 0.4.0 (rules-8).
- **How it showed:** The JavaScript driver sends `mergeV({email: undefined})` as an empty map, so `onMatch` overwrote all vertices. So did a null match and `[(T.id): []]`. The search for the same mistake added a `project()` that finds none of its keys, an empty binding over HTTP, and an empty map as `option(outV)`, which linked an arbitrary vertex.
- **Cause:** An empty match selects every element, and the marker of a lost JavaScript map was removed where the map was itself the argument.
- **Fix:** `EmptySelections` refuses these matches: literals while the request is checked, and computed ones in `ComputedMergeStep` and `MatchRewriter`. `MergeEndpoints` refuses the empty endpoint. See [the decision](../../decisions/empty-selections.md).
- **Cost:** JavaScript cannot send a deliberately empty match as bytecode.
- **Test:** `QuerySemanticsTest.refusesAWriteToAnEmptySelection`, `JavaScriptEmptyMapTest.refusesAnEmptyMapThatIsItselfAMatch`. Two cases of `acceptsAnEmptyMapElsewhere` asserted the bug, and now have a match with an entry.
