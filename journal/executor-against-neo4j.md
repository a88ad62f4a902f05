# The executor against Neo4j, and shortest paths

## Problem

The batched executor ran all 21 queries of `bench/fraud-queries`, but had never been compared with Neo4j. The first comparison (one run each on a busy
host) gave 0.69 times Neo4j's operations per core on the narrow mix with 32 clients, 1.21 with 128, and 0.56 on the wide mix. The goals are 1.2, 2 and 2.

## Where the time went

I expected operators to dominate. They do only in CR1, CR2, CR5 and CR8.

| Share of all tiers' samples, from the front server and one of three storage nodes | Narrow, 128 clients | Wide, 32 clients |
| --- | --- | --- |
| Storage nodes | 65% | 62% |
| Of those 65 and 62 points, serving reads | 5 | About 14 |
| Front: operators, with the reads that they start | 7% | 15% |
| Front: parsing and planning | 7% | 3% |

The rest of storage is replication, syncs, frames and wake-ups. With 32 clients in a closed loop, few requests share a frame. A free executor would
therefore not reach the goals of the mixes.

## Changes

They were built together, and none was timed by itself.

| Change | Cost that it removes |
| --- | --- |
| Child plans without reads are evaluated as expressions, also `math`, `choose`, `coalesce` and list reductions | A scope and a pipeline per modulator and window |
| `math` is parsed once per text, and finds variables by index | 1.5% of the front server in the narrow mix, and a hash map update per variable and row |
| `project` and `select` yield array maps with shared keys | A linked hash map per row, and its iterators in `dedup` |
| Small batches of vertices are joined before a read | A round trip per batch that a filter leaves |

Wide CR8 with 16 clients fell from 148 to 77 ms of CPU (one run each, not alternating). CR1, CR5 and CR8 at hubs did not change measurably: 17 to 18, 25 to 24
and 2,339 to 2,232 ms. Their profiles are flat, with 14 to 22% garbage collection and the rest in property look-ups, hashing and path walks. They enumerate
paths, where the Cypher texts keep one best value per vertex and level.

## Not built

| Option | Estimate |
| --- | --- |
| Drop a row whose correlated bound is dominated by another row at its vertex, if only distinct results are used | The only change that would give CR1, CR2 and CR8 the work of the Cypher texts |
| A cache of plans by script text, with parameter slots | At most 7% of the narrow mix |
| Edge pages that send the vertex, the label and the keys once | Decoding is 13% of the front server in CR3, and 5% in CR1 |
| Groups in storage | SR4 and SR5 at hubs, which take about twice Neo4j's CPU |

## Shortest paths

The search from both ends advanced the smaller frontier by a whole level. For `a - hub - b`, both frontiers have one vertex after the first level, so it
read the hub's edges. Two options were considered. Counting degrees first adds a round trip per level, and a count visits the list. Instead, a level is now
interrupted after any batch if its rows make it costlier than the other side's next level, and a tie goes to the shallower side. A meeting of two incomplete levels
may be one hop too long, so it is returned only when either level ends. `call('shortestPath')` is the same operator.

## A mistake that tests found

An expression kept the step labels after a `choose` whose option had a reduction, which discards them. Two of 101,100 generated queries showed it, and none of
the first 4,550. Such a step is now an expression only at the end of its plan.
