# One batched executor over a logical plan

## Problem

The fast path ran 5 of the 21 FinBench-shaped queries. It restarted a query on TinkerPop's steps after 100,000 rows, could not be cancelled,
and never saw `g.tx()` or `next()`. Its compiler emitted closures, so `explain()` showed a plan that did not run.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Control flow | Operators pull batches, and return null to suspend | Pushing through `CompletableFuture` chains, as before: loops recursed, and there was no point at which to yield. With pull, a batch of one also has exactly TinkerPop's order of reads and writes |
| Paths | Linked immutable nodes | An arena of parent indexes frees nothing while results stream |
| Loop counters | One per scope | A column: a breadth-first loop has one count per iteration |
| Ids | A vertex stays an `ElementId` until a step needs a value | Packed id arrays; see the ceiling below |
| Elements | Values implement `Vertex` and `Edge` with only an id | Own comparators for every predicate and order |
| Type errors | Reported by the executor. A failed window before a limit is repeated row by row | Declining at run time, which is a restart |
| Top-k with further keys | Read k + 1, and the ties only if the last two tie | A comparator in storage: a new protocol, for a rare second read |

Only the chosen options were built.

## The ceiling on small queries

The plan was to halve the front server's CPU through the executor. A microbenchmark says that it cannot. It compiles and runs each traversal of
the workload against a stub reader, whose cost is included; the figures are thread CPU, the best of 150 runs of 1,000, and bytes allocated.

| us / KB | Two-hop count | One hop, `elementMap` | Four hops | Count and sum | Newest 10 |
| --- | --- | --- | --- | --- | --- |
| Fast path of 0.1.0, two runs | 5.5, 5.7 / 17 | 2.1, 2.0 / 5.8 | 22.1, 22.7 / 82 | 2.4, 2.4 / 8.0 | 3.0, 3.0 / 11 |
| First executor | 6.6 / 19 | 3.0 / 8.2 | 32.7 / 88 | 3.2 / 9.3 | 2.8 / 10 |
| With ids unwrapped, no windows for scalar steps, and no list cache after `dedup`; two runs | 5.9, 6.0 / 14 | 3.5, 3.2 / 7.8 | 22.1, 24.6 / 53 | 3.5, 3.1 / 9.0 | 3.2, 3.0 / 10 |

With warm caches the whole executor is 3 to 6 us of a request that costs about 70. **The workload did not get cheaper:** memory accounting and a
separate plan cost about what the columns save. In a loaded server the profile is flat, with no method above 1.2%. Whole-batch paths for `dedup` and `limit`
came after these runs and were not timed.

## FinBench-shaped queries

All 21 direct texts and the 9 writes run on the executor, with right answers on the wide and hub cases. The graph has 0.3 of the kit's size. The host's load
average was 60 to 130 on 32 cores and the runs did not alternate, so only factors above 2 mean anything. Each row names the rules that its query newly
uses; they were built together, and none was timed by switching it off.

| Wide cases, CPU ms of all tiers | 0.1.0 | Executor | Rules |
| --- | --- | --- | --- |
| CR3 (one client) | 3,244 | 8.4 | Search from both ends |
| CR8 (one client; 13 and 49 cases) | 339 | 80 | `math`, map entries, list cache |
| CR5 (one client; 49 and 100 cases) | 102 | 32 | Correlated `where`, top-k without a second sort, list cache |
| CR1, CR2 | 29, 28 | 12, 9.9 | The same |
| CR7, CR9, CR10, SR3 | 2.4, 3.2, 2.0, 2.0 | 0.74, 0.79, 0.63, 0.83 | `choose`, `math`, list steps |
| CR6, CR12, SR4, SR5 | 3.2, 2.9, 1.4, 1.3 | 1.8, 1.4, 0.44, 0.47 | Map entries |
| CR11 | 2.3 | 1.3 | `dedup` in `repeat` |
| RW2, RW3 | 5.8, 12 | 6.5, 8.6 | Conditional writes and `drop`; no clear gain |
| CR4, SR1, SR2, SR6, RW1 | 1.2, 0.35, 0.42, 1.2, 3.8 | 1.8, 0.33, 0.61, 1.3, 5.1 | On the fast path before; no gain, perhaps a loss |

At hubs CR1, CR2 and CR5 still take 0.3 to 0.6 s and CR8 2.5 s (medians), because they enumerate paths. `select(all)` forces whole paths, which prevents merging.

## Mistakes that tests found

- `order().by(a).by(b).limit(n)` drops edges without `b`, and the pushed limit counted them. The differential test saw it only on a denser graph.
- A filter in storage missed the write to a self-loop that `bothE()` returns twice. Such filters are now tested again. One generated write showed it.
- `property('degree', both().count())` took 2,408 round trips until counts were prefetched like lists.
- CR8 at hubs was refused for memory, because `dedup` and `fold` each charged the same edges.
- On the fallback, a sort merged equal traversers and so changed the order after `union`, and `limit(n)` computed result n + 1.
