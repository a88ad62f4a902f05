# One exhaustive classification of plan nodes

Several wrong answers of 0.4.0 had one cause: a predicate of the planner listed the nodes that have a property, and took every other node for harmless.
`ShortestPath` [read the path](../bugs/query/simple-path-search-shared-between-paths.md) and `TermSearch` [needed a second test](../bugs/query/term-search-hit-not-retested.md), and neither was listed.

| Option | Verdict |
| --- | --- |
| Add the missing nodes | Rejected: the next node repeats the mistake |
| An exhaustive switch per predicate | Rejected for the general predicates: eight lists of over 50 nodes, which can contradict each other |
| Abstract methods of `PlanNode` | Rejected: four methods on each record hide what the records are |
| One switch that returns the traits of a node | **Chosen.** `NodeTraits` has the output, state, dependency and ordering, and the general predicates of `Plans` derive from it |

The predicates that need a node's fields keep switches of their own, without a default: `Plans.createRetest`, `WriteScheduler.readsAny`, `addChanges` and `changesInput`, and `ResultUse.isCondition`.
Three of them name `Scalar`, `Filter`, `Barrier` or `Write` as a whole, where the contract of that interface decides. The remaining tests of node types either list the nodes for which a rule applies,
so that a new node stops the rule, or affect only speed, as in `PrefetchRules`.

## What the classification found

No query is known that these made wrong.

- `Aggregate` was no effect, and counted as a barrier that restores the order of invocations. The compiler accepts it only outside child traversals.
- `Interleave` hid the state and the ordering of the node that it wraps.
- `WriteScheduler` did not know that a `ShortestPath` lists its targets.
- `DistinctPathRules` and `ValueTracker` had copies of the lists, and now ask `Plans`.

## Leads and fuzzers

The testers' fuzzers compare with TinkerGraph without optimizations. These runs followed the fixes of the planner.

| Run | Requests | Result |
| --- | --- | --- |
| `fuzz_nodes.py`, reads | 2,933 | No difference |
| `fuzz_small.py` | 5,814 | No difference |
| `fuzz_nodes.py`, writes | 208 | One difference, in a count of edges that the request drops; the manual lists that |
| `fuzz_reads.py`, `fuzz_writes.py`, `check_shortest_paths.py` | 555; 39; 2,495 | No difference |
| The reads of `fuzz_nodes.py` under `PartitionStrategy` | 6,303 | No difference |
| The same with `withSack(1, sum)` or `max` | 3,700 | One difference, with `optional()` and a barrier after merged traversers, for which the manual lists a correction |
| Sorts, `dedup` and ranges in loops and branches, at degrees of 4,700, on the executor and the fallback | 1,123 | No difference |
| `order().tail(n)` with step labels | | [A wrong answer](../bugs/query/tail-keeps-first-tie.md), fixed |
