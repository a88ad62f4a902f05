# Correcting the equality of paths without replacing TinkerPop's classes

**Problem.** TinkerPop 3.8.1 [takes a null in a path for any value](../bugs/query/labeled-null-fails-on-fallback.md), and fails to label a null. Paths are compared
in two roles: as values (`dedup`, `group`, `aggregate`, keys of a result), and as the state of a traverser when a barrier merges. `ImmutablePath` has no public constructor, eight
traverser classes create it directly, and the final `PathStep` creates a `MutablePath` for `by()`.

| Option | Outcome |
| --- | --- |
| A canonical form of paths with an exact `equals` | Tried for 0.3.0 and undone. It fixed `dedup()`, but `groupCount()` then lost a group in the result map, and `aggregate()` still joined the paths |
| Whole paths for each query with a null and a label | Not tried. It avoids only the failure, and traversers would no longer merge, so some loops would take exponential time |
| Corrected classes under TinkerPop's names | Not tried. It needs two path classes and four traversers, and either a fixed class path order or a rebuilt `gremlin-core`. The oracle of the differential test would share the replaced code |
| A subclass of each traverser with a path | Not tried. Eight classes would repeat the same three methods |
| **One decorator of a traverser, and one subclass of `MutablePath`** | Chosen |

`PathTraverser` holds the path, and leaves the value, bulk, sack and loop counters to the traverser that TinkerPop selects for the same query without paths. It still stores
an `ImmutablePath`, but never calls its `equals`. It turns the result of `PathStep` into an `ExactPath` in `split`, because a step after it would be too late: the
result is already in the path, where `select()` or a second `path()` finds it. The executor, the results and a client's arguments use `ExactPath` directly.

**Costs.** A traverser with a path is two objects instead of one, and `path()` on the fallback copies its values. Neither was timed. `DefaultTraversal` has no setter for its generator, so the field
is written by reflection, like others; a TinkerPop release that renames it fails every query of the fallback, and so every test.

**Side gain.** One visit of null is now one entry of a labeled path, so `select(all, label)` no longer needs whole paths for a label that may hold null.

**What remains.** The Java driver decodes paths into TinkerPop's class, so it joins two such paths again if they are keys of one map or members of one set. A server cannot prevent that.
