# One meaning per query

## Problem

`g.V().not(outE().count().is(0)).drop()` deleted the wrong vertices. The general path ran TinkerPop's default strategies, and
so did the differential test's oracle, which therefore agreed. The fast path even imitated one fault on purpose.

## Audit of TinkerPop 3.8.1's optimization strategies

| Strategy | Finding | Decision |
| --- | --- | --- |
| Count | Negates `not(count().is(0))`, truncates a count that is returned, fails on mixed number types | `CountLimiter` limits only a count whose value nothing reads |
| FilterRanking | Moves filters and `dedup().by()` across each other and across `order()` | `Selection` reads the same filters and moves none |
| InlineFilter | Unites label filters that should intersect; merges two tests of a multi-property into one | `Selection` |
| EarlyLimit | Moves a range before a step that filters; merges ranges wrongly | Limits are looked up past one-to-one steps |
| MatchPredicate | Moves `where()` before a `select()` | Removed |
| ByModulatorOptimization | `by(values(k))` becomes `by(k)`, which fails on a multi-property | Removed, with the fast path's imitation |
| LazyBarrier | Reorders sorted results, and bulks the input of writes | `BulkingStrategy` merges only vertices, where neither can happen |
| PathRetraction | Loses 6 of the 30 results of the Gherkin scenario `g_V_shortestpath` | Removed |
| IdentityRemoval, AdjacentToIncident | No gain: planners skip `identity()`, and storage counts either form | Removed |
| IncidentToAdjacent, RepeatUnroll | Their allowlists keep the multiset of results | Kept, except with a sack or without bulk; no unrolling beside effects |
| OrderLimit, PathProcessor, GraphFilter, MessagePassingReduction | For a GraphComputer | Ignored in `withStrategies()`, like the above |

## Options

1. Guard each strategy against its known faults, as 0.1.0 did for EarlyLimit. That guard missed `math().by().limit()`, so
   guards cover only the cases that somebody has found.
2. Remove all of them and add nothing. `V().hasLabel(l).where(...).has(k, v)` would scan, and hops would cost one traverser
   per path.
3. Replace rewriting by analysis: steps stay, and a read only skips what they would discard. Chosen. No option was timed.

Keeping PathRetraction would have kept one Gherkin scenario passing, whose expected result is the strategy's wrong answer. The
cost of removing it is that traversers with dead step labels no longer merge.

## Corrected steps

- Splitting bulk directly before a write is not enough: `barrier().not(out('e')).addE('e')` would test once and write twice.
  `UnbulkStep` stands where the bulk arises.
- Without EarlyLimit, `property(k, v).limit(1)` changed two elements, because a range takes one more traverser before it
  stops. `WriteLimitStep` keeps the result of 0.1.0. This is a deliberate difference from the oracle.
- The oracle's own steps ignore bulk too. A sack without a merge operator keeps its traversers apart.

## Ties

Storage reversed ties for an ascending sort and the front server did not. A stable sort everywhere would have made ties depend
on the access path: an index, a scan, an edge order or the write set. So every sort of graph elements ends with one comparator,
added to the bytecode for both paths, that equals the key order of postings and edge lists. Equal dates with different offsets
have different edge keys, so that comparator includes the offset.

## Wrong guesses

- `Selection` first took every leading `has()` of a condition as necessary. The generator found
  `filter(where(hasId(...)).count().is(0))` within 5,500 queries: a count has a result without any input.
- A named `group('x')` looked correct once its keys were filtered. Two generated queries showed that it gives the same traverser
  object to its value traversal and to the next step: a later merge raised a count, and `local()` set the bulk to 0.
- `within([set])` with one member was documented to work over GraphBinary. The decoder reads it as `within(set)`. That stays,
  since a sole collection nearly always means its members; the page is corrected.
