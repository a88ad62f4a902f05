# Lost JavaScript maps are tracked at run time

## Problem

The JavaScript driver sends a `Set`, and a `Map` inside a plain object, as `{}`. As the match of a merge, that map matches every element. Release 0.3.0 predicted from the
steps where such a map could flow, in 545 lines that [five rounds of testing had extended](../bugs/front/arguments-sent-as-maps.md). The prediction still missed a map that reached
`option(outV)` through `aggregate()`, so an edge joined an arbitrary vertex, and it refused correct upserts that only aggregated the map.

## Options

| Option | Result |
| --- | --- |
| Extend the prediction | Each earlier extension had added either a miss or a false refusal |
| Refuse every empty map of that driver | Broke seven correct programs in an earlier attempt |
| Decode it as a subclass of `Map`, and test that on both engines | `Bytecode.addStep` copies every map into a `LinkedHashMap`, so the class is lost in the script parser and in each rewrite of bytecode |
| **A placeholder in bytecode, which becomes a `SuspectMap` when the fallback builds its traversal** | Chosen. The placeholder survives copies. The executor accepts no such literal, so it needs no check, also for steps that it gains later |

## Design

`EmptyMapMarker` replaces the empty maps of a request. One that is directly a map of properties, as in `option(onMatch, {})`, is restored, so that common form stays on the executor. An operand
is refused when the query is parsed, a stored value in `KeyValues`, and a computed match, endpoint or comparison by `SuspectMapStrategy`, which only such a request has. The placeholder has the
digest of an empty map, so a resend across the upgrade keeps its fingerprint.

Identity alone was not enough. `mergeV(project('name').by(select('lost').select('name')))` builds a new empty map, and `select('lost').merge([(label): 'person'])` a partial one; the
prediction had refused both. So in such a request any computed match that is empty is refused, and `merge()` passes the marker on. A seed to which a reduction has added entries loses it.

## Costs

- A request with a nested empty map runs on the fallback, even if the executor has all its steps.
- The first version [accepted a match that lacked only some keys](../bugs/query/merge-match-lacks-key-of-lost-map.md).

## Tests

`JavaScriptEmptyMapTest` runs the cases of the prediction's test, and new ones, on a cluster, as scripts and as bytecode. Three that the prediction had refused are now accepted,
because the merge takes only the first map of their slice, which is intact. Two others had to change to run at all: `onMatch` gets the vertex as its input, and `onCreate` needs a missing match.

With the stock drivers 3.7.4 and 3.8.2 over GraphSON, the endpoint behind `aggregate()` made the shop pay itself in release 0.3.0, and is now refused. The upsert after `aggregate()` was refused, and now runs.
