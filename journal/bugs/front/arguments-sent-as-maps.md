# A JavaScript `Set` or `toLong()` arrived as a map, and `drop()` deleted the excluded vertices

Found by an independent model that tested the stock drivers.

**Symptom.** `has('name', without(new Set(['kept']))).drop()` deleted every vertex, and `toLong(n)` was stored as a map.

**Cause.** The driver has no serializer for these types in some formats, and sends their fields.

**Fix.** `DriverArgumentCheck` refuses these two maps from that driver where they are values. Converting them was not chosen:
the members of the set are lost, and the other map may be meant.

**Cost.** A JavaScript program that means such a map must write it in a script.

**The first fix was too narrow.** A second independent model passed the `Set` in other bindings, `inject()` and `withSideEffect()`. Refusing
every empty map there broke seven correct programs, as a third model showed. `JavaScriptSetCheck` therefore parses a script whose bindings have one, and refuses it
only where it is injected, compared or stored, directly or through its key. A `Set` of a row that is only unfolded is not recognized, since rows with empty maps
are unfolded the same way.

**Merges were left out,** as a fourth model found. The driver also sends a `Map` inside a plain object as an empty map, so `mergeV(select('match'))` updated every vertex, and
`inject(rows).unfold().mergeV()` stored an empty map for a `Set`. `LiteralFlow` follows the rows through labels and `select()` to merges and `property()`. An empty map for `onCreate` or
`onMatch` stays allowed, since correct programs send one.

A fifth model passed that check with steps that `LiteralFlow` does not follow, such as `map()` and `aggregate()`. If it loses track of a merge's match, the request is now refused
when the key of an empty map is selected before or in that merge.

**Test.** `JavaScriptSetCheckTest`, `TransactionSessionTest.refusesTheMapsThatJavaScriptSendsForASetOrALong`, and `DriverArgumentCheckTest`.
`KnownDriverIssuesTest.refusesASetOfJavaScriptThatIsUnfoldedFromARow` is expected to fail.

An independent model that tested that rule found four more spellings that updated every vertex: a list of matches through `local()`, `flatMap()` or `aggregate()`, and
`map(select(values).unfold())`. The check now follows those steps; they are rows of `JavaScriptSetCheckTest`.

**A regression from 0.2.0.** The rule refused five of that model's programs whose empty map was meant as one, since its key was selected before a merge whose match is computed.
`SelectionFlow` now counts a selection only if the match may depend on it: a value stays dependent until a constant or an independent label replaces it. Seven such programs
of `JavaScriptSetCheckTest` were refused before, and thirteen new ones that hide the dependence stay refused.

An independent model that tested the stock drivers still updated every vertex with a list of lost matches behind `coalesce()`, `union()`, `choose()`, `optional()`, `fold()`
or `tail(local)`, since only the key of an empty map itself counted. The key of a list with one now counts too. Those spellings are rows of the same test.

**Replaced.** A [marker that is tested at run time](../../decisions/lost-javascript-maps-are-tracked-at-run-time.md) has replaced the three classes and their test.
