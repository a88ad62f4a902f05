# A merge matched without a key that a lost JavaScript map should have supplied

- **Symptom.** Over GraphSON, with the row `{tenant, key: new Map([['name', 'a']])}`, `mergeV(project('tenant', 'name').by(select('tenant')).by(select('key').select('name')))`
  matched every vertex of the tenant. Release 0.3.0 refused it, and eight other spellings. Over GraphBinary, which keeps the map, it matches one.
- **Cause.** The [marker](../../decisions/lost-javascript-maps-are-tracked-at-run-time.md) was refused only as a value. A look-up of a key in it left no trace.
- **Fix.** A suspect map records the keys that are missed in it while a `project()`, a match or an endpoint is computed. That `project()` yields a suspect map, and the match
  or endpoint is refused. Names of labels and side effects are exempt, since `select()` tries each on its input first.
- **Rejected.** One flag for the request would refuse the second row of a correct upsert that reads an optional property after its merge. Marking every `project()` that lacks a key
  would refuse an optional key of an intact map.
- **What remains.** A map that is unfolded, and a default value that reaches the match through a label, are accepted. A correct program with an empty map sends the same request.
- **Tests.** Ten rows of `JavaScriptEmptyMapTest.refusesAnEmptyMapThatIsMatchedComparedOrStored` failed before. Four new rows must stay accepted.
