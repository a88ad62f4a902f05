# Value semantics

## Problem

On release 0.1.0 these gave wrong results and no error. TinkerGraph gives the same ones, so the differential test saw none.

| Query | 0.1.0 |
| --- | --- |
| `inject(-0.0d).is(0).count()` | 0 |
| One instant with two offsets, `dedup().count()` | 2 |
| `repeat(both()).times(7).count()` over 1,500 parallel edges | 0 |
| The same with `times(3).aggregate('x').cap('x').count(local)` | -919,967,296 |
| `emit(loops().is(lt(0)))` over 33,000 iterations | 233 results |
| The sum of 100,000 floats of 19.99 | 1,999,836.6 |
| `inject(1,NaN).sum()` | 1 |
| `inject(16777217,1f).max()` | 16777216.0 |
| `inject(1e20f).asNumber(BIGINT)` | 2^63 - 1 |
| `inject('2025-02-31').asDate()` | February 28 |
| `where(within('a','b'))` | Ignores `b` |

## Equality

| Option | Outcome |
| --- | --- |
| Convert values where they enter a query and where storage decodes them | Least code, but clients would lose the offsets and types that they wrote, `math()` and `asDate()` create new representations mid-query, and removing an edge must name the stored value. Rejected. |
| Wrap dates in a class with its own `equals` | TinkerPop dispatches on `OffsetDateTime` and `Double`, which are final. Rejected. |
| Compare canonical forms at each step that compares | Chosen. TinkerPop's comparators still define everything else. |

A group could return canonical keys, which needs only a wrapped modulator. That would turn a 3.7 driver's `Date` into
another class and move `+02:00` keys to UTC, so `EquivalenceMap` keeps the first representation instead. The price is that the
returned key depends on the input order when one value has several representations.

Predicates keep TinkerPop's operators and override only `test`, so pushdown needed no change. Steps are corrected after
pushdown for the same reason. Three step arguments have no accessor and are read by reflection; matching steps to
bytecode instructions fails once a strategy has moved or copied them.

## Overflow

| Option | Outcome |
| --- | --- |
| Check for a negative bulk after each barrier | A bulk can wrap around to a positive number, and `AbstractStep` drops a negative one first. |
| Subclass the eight traverser classes with bulk, and saturate | `dedup()` would succeed at any depth, but `groupCount`, `aggregate`, `range` and `tail` add bulks themselves and would still need checks. |
| Total the bulks that enter each adding step | Chosen: one rule that can be stated as a limit. It refuses a query whose total overflows although each bulk fits. |

The total alone also refused `repeat(both()).emit().times(12).dedup()` among 12 accounts with 12 edges per ordered pair,
which 0.1.0 answered correctly by luck. That is the usual query for a ring, so bulks that only reach a `dedup()` are reset to 1.

The first version put a check before a nested `match()`, which must be the first step of its pattern. Three Gherkin scenarios
failed with a cast error.

## Sums

Floats accumulate in a double. Compensated summation was not added, so sums of doubles keep their last digits.
A named `group()` exposes its unfinished state to `select()`, so its reducer stores finished numbers and keeps the wide sums itself.

## TinkerPop 3.8.2 and 3.8.3

An upgrade was not possible: `gremlin-core` 3.8.2 did not resolve, nor did the parent POM, `gremlin-util`, `gremlin-language` and
`gremlin-test` of 3.8.3. Of the table above, it would fix only the loop counter. The changes to steps in those releases:

| Change | Here |
| --- | --- |
| The loop counter has 32 bits | Refused at 16 bits, if the query reads the counter |
| `conjoin()` of only nulls is empty | The same |
| A repeated option of a merge step is refused | The same |
| Clear errors for `where(gt(1))` and for `subgraph()` of vertices | The same |
| `hasId(a, [b, c])` no longer unrolls the list | Not adopted: programs that rely on it would silently match less |
| `regex()` can be interrupted | Already so in 0.1.0 |
| Mutations of bulked traversers; stale keys of `group()` | Corrected with the optimization strategies |

Refusing hexadecimal text in `asNumber()` was the first plan, but the Gherkin suite requires `'0x5'`.
