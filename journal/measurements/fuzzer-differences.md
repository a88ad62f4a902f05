# What the query fuzzers still report

A model ran the fuzzers of the models that tested queries and indexes, and a new one that compares the executor with the fallback, including the order
of results and errors. It classified each shrunk report by reading it. The host was busy, so the runs are short.

| Fuzzers | Before the fixes | After |
| --- | --- | --- |
| Against TinkerGraph: reads, untyped reads, side effects, writes | 23,454 compared, 36 reports | 3,388 compared, 2 reports |
| Executor against fallback | 7,268 compared, 41 reports | 6,756 compared, 14 reports, part of them before the fix of `inject()` |
| Searches with and without an index, also in writes | 586 compared, no report | 163 compared, no report |
| Read validation | 672 pairs, no report | Not run again |

Fixed: [options and duplicates](../bugs/query/order-of-options-and-duplicates.md), [label histories and items](../bugs/query/label-history-and-null-items.md),
and [tests before a write](../bugs/query/exponential-loop-before-write.md). The 16 later reports are of these kinds:

| Kind | Reports | Why no outcome is wrong |
| --- | --- | --- |
| Order after a scan, a move, a loop or `barrier()`, or within a set or map; and what a range or a write makes of it | 13 | TinkerPop's reference: "A traversal's result is never ordered by TinkerPop unless performed explicitly by means of order()-step." Keeping equal traversers apart in loops would take exponential time |
| The executor fails for a modulator or traverser whose value is unused | 2 | The query is ill-typed for that traverser. TinkerPop's own strategies move filters and barriers, and so change which steps see it. A failed request writes nothing |
| The executor refuses a `math()` variable that is not in scope | 1 | TinkerPop passes null to the modulator. The query has no meaning, and an error is no wrong answer |

`order().by(key).limit(n)` with several values of `key` belongs to the second kind. `by(key)` is defined for one value, so a scan fails at such a
vertex. An index fails if it reaches the vertex, and otherwise returns n vertices that precede each of its values that the search admits. Failing there too
would take reading the whole index. `by(values(key))` is defined, and agrees on all paths.

The earlier runs also had 9 reports that are faults of the oracle or undefined in it: `local()` and `optional()` with a reduction emit a further
result (5), `match()` and `inject()` in a condition keep state between inputs (2), and a side effect is read that nothing defines (2).

The fuzzer of cached plans reports a compared id of over 1,024 bytes. As a literal it is refused, and as a binding it can match nothing, which is right, since no
element has such an id.

On c21fc5b5 the fuzzers had seven reports of no accepted kind. Three are ill-typed modulators, one a timeout of 8 s on an overloaded host, and two a
side effect or `inject()` in a child; these were classified by reading. The seventh is [a difference in `mergeV()`](../bugs/query/merge-match-changed-before-its-turn.md).

## Queries that 0.2.0 answered

Of 1,781 handwritten and random reads, 7 that 0.2.0 answered are now refused. All were written to provoke
[that refusal](../bugs/query/traversal-as-compared-value.md), and 0.2.0 had compared with a traversal object, a constant or a list of ids.

## Differential test

After the fixes, seeds 7001 to 7012 with 63 reads per round ran 101,940 queries without a difference.
