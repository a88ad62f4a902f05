# Batching reads under TinkerPop's steps

## Problem

TinkerPop's steps pull one traverser at a time and read one element at a time, and a child traversal is reset for each
input. Over a network that is a round trip per element. Rewriting about 150 steps was out of the question.

## Options

| Option | Why not, or why |
| --- | --- |
| A barrier before each reading step, as in JanusGraph's multi-query | Does not reach child traversals or `by()` without code per parent step, and buffering changes results when steps have side effects. Not built. |
| Dry-run each child over the batch, collect the misses, repeat | Exact, but runs a child once per level of depth, and cannot dry-run a write. Not built. |
| A virtual thread per traverser, flushing when all block | Needs a clone of the child per traverser, and reorders side effects. Not built. |
| Cohorts | Chosen. Vertices discovered by one batch form a cohort, and a miss at one member is read for the following members too. No step knows about it, and evaluation order is exactly TinkerPop's. |

Cohorts guess, so they read too much after a selective filter. Two things limit that. A vertex step skips the members
that fail the `has()` before it. And in a traversal without side effects, a buffer after other filters and sorts makes
the survivors a new cohort.

Loading registers no read condition; each accessor registers what it returns. So a property write stays blind even when
its vertex was read ahead.

## What went wrong

`bench shapes` and `RoundTripTest` run 39 shapes from 200 start vertices of a graph with 3,000 vertices and 18,000
edges. Once that graph could be loaded, 34 of the 36 shapes that existed then took 15 round trips or fewer.

| Shape | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `emit().repeat(both().has(..).simplePath()).times(4)` | The filter at the end of the loop body was applied to its starts, which never passed it, so each was read alone | Skip members only if the missed vertex passes | 1,101 round trips | 59 |
| The same | Each direction formed its own cohort, so their number doubled with each hop | Read both directions in one batch | 59 | 21 |
| `inject(rows).unfold().mergeE()`, 18,000 rows | Each row is a different query, so no cohort applies | Collect the pairs from the query's literals, and evict by pair instead of by vertex | Timed out at 30 s | 2 round trips for 200 rows |
| `inject(rows).unfold().mergeV()` by unique value, 200 rows | Claims were batched, but each row still crossed to the event loop and back | Keep the owners on the query's thread | 38 ms | 7 ms |

An edge scan takes 26 round trips, one per page.

My first timing showed string ids up to six times slower than integers. That column had run first, on a cold JIT
compiler; the benchmark now warms up with two whole passes.

## Still one round trip each

An upsert whose map is computed by the traversal, an upsert by a non-unique index, and each further page of a vertex
with more edges than one page holds.
