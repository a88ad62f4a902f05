# Different vertex properties had one id

- **Found by:** an independent model that tested queries.
- **How it showed:** `properties().order()` returned one value in place of another, and `drop()` by id or of an earlier property removed a value that
  should stay.
- **Cause:** An id is a hash of vertex, key and index. It repeated when `load` appended at the index of a value that had moved, when a request
  replaced a value that it still held, and for vertex `'EUR'` with key `'USD'` and the reverse.
- **Fix:** A derived id skips those of the earlier values, which also corrects stored data. A value that replaces one which the request may hold gets
  a generated id. Properties of different vertices are never equal. `hasId()` fails if a derived id matches at two vertices, so
  `V().properties().hasId(saved).drop()` no longer drops both.
- **Other options:** A new hash, or one that includes the value, would have changed every id that clients have saved.
- **Cost:** `id()` is still the same for vertex `'EUR'` with key `'USD'` and the reverse. Across requests, a value that replaces another can still have its id.
- **Test:** `QuerySemanticsTest.givesALoadedValueAnotherIdThanOneThatMoved`, `refusesAnIdThatNamesPropertiesOfTwoVertices`, and its cases
  "Different vertex properties".

## Why the ids cannot be both kept and unique

The record of `'EUR'` is the same whether or not `'USD'` has the key `EUR`. Without that vertex its id was unambiguous and must stay, and the same
holds in reverse. So no function of a vertex's own record keeps those ids and separates the pair. That leaves:

| Design | Why not |
| --- | --- |
| Read the mirror vertex when an id is derived | Adding the mirror changes a saved id, which then names the wrong property |
| Read the mirror at each write, and store another id | Pairs that 0.2.0 stored stay. Every property write and loaded row would read and validate a second vertex |
| Store another id with each new value of a vertex with a string id | Pairs that 0.2.0 stored stay. Each such value grows by its id, and an overwrite changes a saved id |
| Another hash for clusters that 0.3.0 creates | A restore of a backup from 0.2.0 would change every saved id |
| New ids, with the old ones as aliases in `hasId()` | `id().is(saved)` and every comparison in a client stop matching |

None of them helps against chance either: ids have 53 bits, so a graph with 10^8 values has two equal ones with a probability of about 40%. Only a
graph-wide index could find those. The check in `hasId()` covers both kinds, but only among the properties that the step sees. Queries that compute
with the numbers, such as `id().dedup()`, still take the two for one, and that stays a known issue.
