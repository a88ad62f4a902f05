# A merge matched without a key that a lost JavaScript map should have supplied

- **Symptom.** Over GraphSON, with the row `{tenant, key: new Map([['name', 'a']])}`, `mergeV(project('tenant', 'name').by(select('tenant')).by(select('key').select('name')))`
  matched every vertex of the tenant. Release 0.3.0 refused it, and eight other spellings. Over GraphBinary, which keeps the map, it matches one.
- **Cause.** The [marker](../../decisions/lost-javascript-maps-are-tracked-at-run-time.md) was refused only as a value. A look-up of a key in it left no trace.
- **First fix, which failed.** A `project()` that missed a key yielded a suspect map, and the names of all labels and side effects were exempt. `order(local)` and `limit(local)`
  copy the map and lost the marker, and a label anywhere in the request, even after the merge, hid the miss of an equal key.
- **Fix.** No value is followed. A miss sets one flag for the statement, which refuses every later computed match or endpoint. A `select()` sets no flag if its keys are labels or side
  effects in scope for that traverser, unless it directly follows an unlabeled `select()`.
- **Rejected.** A flag for every miss would refuse the second row of a correct upsert that reads an optional property. So a `select()` of a value to store, or after the last merge, sets none.
- **Wrong guess.** Only steps look up keys. The prefetch probes every literal map for `T.id`, which refused 38 correct requests of the test. Only string keys count.
- **Cost.** An optional key of an empty map that is selected before a merge refuses the request, even if the match does not use it.
- **What remains.** A key that a label in scope replaces at the start of a child traversal is accepted. A correct program with an empty map sends the same request.
- **Tests.** Nineteen rows of `JavaScriptEmptyMapTest.refusesAnEmptyMapThatIsMatchedComparedOrStored` failed before, nine of them after the first fix. `acceptsAnEmptyMapElsewhere` guards the exemptions.

A second test found that `select(values)` and `select(keys)` read a lost map without a miss, where 0.3.0 had refused the request. Recording a miss in the map's own `keySet()` and `values()`
would also have covered `by(values)`, but it failed 39 of the 146 test cases, because the server's own code enumerates these maps.

`EntryReads` now lists the steps and modulators that read a whole map, and each records a miss. Besides `unfold()` and `by(values)`, I found `addAll` in `fold()` and `sack()`, and `limit(local)` or
`order(local)` before `merge()`: ten new rows failed before. A list of the steps that only pass a map on would cover unknown readers too, but the fallback inserts many steps of its own, and each omission
would refuse a correct request. The usual way to store a row's optional properties unfolds them in a `sideEffect()`, so that is exempt unless it holds a merge or fills a side effect.
The cost is that a correct request which unfolds a really empty map before a computed merge is refused, over GraphSON and from 3.7 only.

A third test found a merge inside `addE().to()` or `property()`, whose match counted as a value to store. A child traversal with a merge or a side effect is no longer exempt.
A default that was stored for a lost key, and is then read back into a match, stays accepted: that is the documented limit for stored values.

## A match that reads the stored default

The exemption for values to store assumed that they end in the graph. `addV().property('name', coalesce(select('lost').select('name'), constant('a'))).mergeV(project('name').by('name'))` reads the
default back, and matched by it. Release 0.3.0 refused that. Tracking which key was stored would be exact, but needs a marker on stored values. Instead, both exemptions now hold only while no step that can
reach a match reads a property. The price is a refusal of a statement that misses a key of an empty map for a stored value, and also builds a match from unrelated properties.
