# A lost JavaScript map attached an edge to an arbitrary vertex

**Found by** an independent model that tested the latest fixes of driver input.

**How it showed.** Over GraphSON, a `Map` in a plain row arrives empty. Selected in `option(outV, ...)` of `mergeE()`, it matched the first vertex. Two more
forms had been refused until the check was made more exact: a list that `order(local)` or `dedup(local)` rearranges before `limit(local)`, and a label with the name of a key of the lost map.

**Cause.** The check took `outV` and `inV` for options that set properties, and sliced a list by its original indexes.

**Fix.** An endpoint option counts as a merge. After `order(local)` or `dedup(local)`, any item of a list may be in a slice.

**Tests.** Six cases of `JavaScriptSetCheckTest.refusesAnEmptyMapThatReachesAMergeOrAProperty`, which failed before.

**The first fix refused correct upserts,** as another independent model found. After the selection of an empty map of properties, the vertices of `V()` and `mergeV()` still counted as
dependent on it, and so did the endpoints that select them. These steps now end the dependence, and `fold()` or `path()` alone makes no endpoint dependent. Six cases of
`acceptsRowsWhoseEmptyMapsAreNotUsed` failed before. No tester has tried this second fix.

**Still open.** `select('name')` on the lost map yields the label `name`, if there is one, instead of the lost key. That request is identical to a correct upsert that selects an
empty map of properties and then matches by a label, so no rule serves both. The correct upsert is the common one. `refusesAnEmptyMapWhoseKeyMayHaveShadowedALabel` is expected to fail.

**Cost.** None.
