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

## Paths before a dedup

| Option | Verdict |
| --- | --- |
| Merge rows that agree in the step labels still to be read | Not enough: the previous edge is such a label, so a vertex still costs its in-degree times its out-degree |
| Drop a row whose bound is dominated | Chosen where storage evaluates the bound (`DropDominated`). It needs a monotonic comparison, and cannot see into CR8's `math` |
| Keep, per vertex and remaining history, the edges that no row has passed, and test later rows only against those | Chosen (`ExpandDistinct`). It takes any condition and keeps the first occurrences, so the `dedup` passes the same rows. With k rows in random order, an edge is tested about ln k times |

`ExpandDistinct` only prefilters: the conditions stay in the plan, so an operand that needs a read or fails is left to them. A condition that would fail with an error
for a pruned pair is no longer evaluated. CR5 returns its paths, so nothing prunes it.

## Edge pages

A sorted read decoded each edge into a record with a linked map, kept it in a tree, and encoded it again. If the budget of 128 entries per vertex ran out, the page was
empty and its cursor carried the candidates to the front server and back. Lists that are sorted by the query's key are now merged and copied as bytes, and a page names
its vertex, label and keys once per run. Above 256 entries a list is still scanned in RocksDB, which is 45% of storage's CPU in wide CR3.

The pruning and the pages were built together, and the runs before and after did not alternate. The second column is from 16 cores of a shared 32-core host, in one pass.

| CPU ms of all tiers | Before | After | Neo4j |
| --- | --- | --- | --- |
| Wide CR1, 16 clients | 18 | 7.5 | 7.7 |
| Wide CR5, 16 clients | 24 | 17.9 | 14.6 |
| Wide CR8, 16 clients | 77 | 37 | 30 |
| CR8 at hubs, one client | 2,232 | 962 | 657 |
| CR8 at hubs, 16 clients | | 2,107 | 635 |

The last row is probably garbage collection: each query holds all its distinct edges until it has grouped them. It was not profiled.

`V(id).project(...)` now starts its first edge reads with the test for existence, and small requests create fewer operators, sets and iterators. Neither was timed by itself.

## The mixes

| Ratio of operations per core, three alternating runs | Narrow, 32 clients | Narrow, 128 clients | Wide, 32 clients |
| --- | --- | --- | --- |
| 16 cores of a shared host, 8 s each, with pacing from 10,000 work units | 1.61, 1.65, 1.76 | 1.86, 1.80, 1.18 | 0.59, 0.66, 0.66 |
| A virtual machine with 8 cores, 10 s each, with pacing from a million | 1.34, 1.42, 1.29 | 2.38, 1.88, 1.34 | 0.84, 0.75, 0.83 |

Both rows include the cheaper commits of the same period, and the earlier figures came from a busy host, so the executor's share of the gain is unknown.

- **Compilation** took 0 to 3% of the cluster's CPU in the second row, and 0 to 2% of Neo4j's. In the first 50 s it took 14% and 5%, and on a busy host it lasted
  minutes, so the earlier runs of 6 s probably measured it. `run.py mix` now prints this share.
- **Idle,** the cluster uses 0.065 cores and Neo4j 0.015: 3% and 0.3% of a run.
- **Compactions** of the freshly loaded store took one or two cores for 20 to 30 s at a time. They fell into the third run with 128 clients and the second wide run. The
  part that fell into Neo4j's runs is counted for neither.
- **Pacing** of heavy queries first applied from 10,000 work units. Complex reads of the wide mix then had a p99 of 4.3 to 6.2 s, and of 2.5 s at 500 operations/s.
  From a million units, those are 0.4 s and 64 ms.

The wide goal is far away. Its complex reads cost about what Neo4j's do, and twice its operations per core would need half of that.

## Profile of the wide cases before release 0.4.0

One front server and one storage node without replication, three clients, one pass on an overloaded host. Neo4j was not run again, and nothing was changed for these queries.

| Query | CR8 | CR5 | CR1 | CR2 | CR3 |
| --- | --- | --- | --- | --- | --- |
| CPU ms of all tiers | 25 | 14 | 6.4 | 4.6 | 3.6 |

| Samples of | Front server | Storage |
| --- | --- | --- |
| CR8 | 73%. Of those: the values of its groups 22%, encoding 9%, garbage collection 7%, measuring values 6%, `ExpandDistinct` 6%, sorting 6%. No method has over 4% by itself | 27%. Of those, RocksDB iterators over lists beyond the cached 256 edges take 28% |
| CR1, CR2, CR3 and CR5 | 52%. Of those: operators 49%, Netty's loops and socket writes 21% | 48%. Of those: RocksDB iterators 25%, Netty's loops and socket writes 16% |

The goal needs 2.7 times the operations per core. Both profiles are flat, so no single fix comes near it. The largest parts are the evaluation of a plan on rows of objects, which
columns of edge properties would replace, and long lists, which storage could cache by time range.

## The mixes in release 0.4.0

**The goal of twice Neo4j's operations per core in three runs is missed in all three mixes.** The narrow mix with 128 clients reaches it in two of three. `compare.py` ran commit 37a3e4c0 with seed 11 on a machine with 32 cores that
ran nothing else (1.3% stolen): 5.6 million edges, three alternating runs of 20 s, three replicas against one Neo4j. No operation failed, and compilation took at most 1% of the CPU.

| Mix | Operations/s per core | Neo4j | Ratio | Operations/s in all | Neo4j | p50 of a simple read, ms | Neo4j |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Narrow, 32 clients | 2,025, 2,027, 2,100 | 1,458, 1,466, 1,461 | 1.39, 1.38, 1.44 | 10,085 to 10,390 | 21,925 to 22,364 | 1.8 | 0.8 |
| Narrow, 128 clients | 2,805, 4,096, 4,336 | 1,648, 1,586, 1,670 | 1.70, 2.58, 2.60 | 23,171 to 24,501 | 26,851 to 28,848 | 3.2 to 3.4 | 1.1 to 1.5 |
| Wide, 32 clients | 1,333, 1,252, 1,368 | 988, 980, 993 | 1.35, 1.28, 1.38 | 7,133 to 7,652 | 17,939 to 18,111 | 2.2 to 2.4 | 0.9 |

Neo4j has the higher total rate and the lower median latency in every run, on 15 to 18 cores against 5 to 8. The first run with 128 clients took 8.3 cores for the rate that the others had with 5.7. Its cause was not recorded; compactions did that in an earlier series.

An earlier series on commit ff8eb859 had half the graph, runs of 8 s, and 4 cores of an overloaded host for servers and clients together:

| Mix | Operations/s per core | Neo4j | Ratio | Operations/s in all | Neo4j |
| --- | --- | --- | --- | --- | --- |
| Narrow, 32 clients | 4,981, 4,066, 4,514 | 2,977, 2,560, 2,712 | 1.67, 1.59, 1.66 | 4,655 to 6,200 | 6,873 to 8,060 |
| Narrow, 128 clients | 6,440, 6,682, 5,024 | 2,697, 2,765, 2,735 | 2.39, 2.42, 1.84 | 6,066 to 6,273 | 6,718 to 6,792 |
| Wide, 32 clients | 1,875, 1,831, 1,944 | 1,444, 1,502, 1,396 | 1.30, 1.22, 1.39 | 1,876 to 2,811 | 3,518 to 4,598 |

| CPU ms of a wide case, 16 clients, one pass | CR8 | CR5 | CR2 | CR1 | CR3 |
| --- | --- | --- | --- | --- | --- |
| All tiers | 38.8 | 13.2 | 2.6 | 2.5 | 2.1 |
| Neo4j | 30.4 | 8.0 | 4.3 | 2.4 | 1.5 |

### Profile of the wide mix

Commit 53d263da ran the wide mix with 32 clients on the full graph (5.6 million edges), with one front server, three storage replicas and 7,000 MiB. Servers and clients shared 4 cores of a busy host. After 60 s of warm-up,
async-profiler took 10,512 samples of all nodes in one run of 20 s, at 1,661 operations/s per core.

| Work | Share of all samples |
| --- | --- |
| Storage: reading and encoding edges from its cache | 15% |
| Storage: RocksDB iterators, as for lists beyond the cached 256 edges | 9% |
| Storage: Raft, applying and writing back; log syncs | 8%; 6% |
| Front: operators, with the encoding of results | 19% |
| Front: requests, templates, timestamps, calls to storage and their responses | 15% |
| Storage: frames, dispatch and thread hand-offs | 12% |
| Socket calls of all nodes | 12% |
| Garbage collection and compilation | 4% |

| Wide case, 16 clients, one pass | CR8 | CR5 | CR1 | CR3 | CR2 | SR6 |
| --- | --- | --- | --- | --- | --- | --- |
| CPU ms of all tiers | 16.2 | 11.8 | 3.9 | 2.9 | 2.0 | 0.9 |
| Operations of the mix | 0.5% | 0.3% | 2.1% | 1.1% | 0.6% | 10% |
| CPU ms per 100 operations of the mix, of about 60 | 8 | 4 | 8 | 3 | 1 | 9 |

**No query has a plain cause, so none was tuned.** I expected CR8 to decide the mix, but without it the ratio would rise by only 15%. It returns up to 19,000 rows. In a profile of the front server with CR8 alone, garbage collection
has 14%, calls through interfaces 7%, and no method over 5%: step labels 4.7%, sort comparisons 3.7%, GraphBinary 3.6%, measuring edges 3.3%. The plans of CR1, CR5, CR8, SR2, SR3 and SR6 push their time windows and limits to storage.

| Not built | At most |
| --- | --- |
| Columns of edge properties instead of rows of objects | Half of the operators, 10% |
| A cache of long lists by time range | 9%, for more memory |
| Fewer messages per request with few clients | Frames, calls and sockets are 39%, and shrink with the load: an operation of the narrow mix costs about half as much with 128 clients as with 32 |

## Against release 0.1.0

No entry of `bench shapes` or `bench features` was to become slower. **Most did, and that is not fixed.** The runs alternated on a virtual machine with 8 cores: three
of the shapes with `--sample-ms 50` after a warm-up run, and two of the features with `--sizes 10,1000`. Those start a new cluster, so they include compilation on both releases.

| Entries | Latency relative to 0.1.0 | Cause |
| --- | --- | --- |
| `not`, `groupCount`, `group`, `coalesce`, `where`, two-hop sum | 1.4 to 2.3 | More round trips in sequence: 20 for 8, 19 for 8, 17 for 8, 9 for 6, 6 for 4, and 14 for 8. A step reads one window at a time |
| Filtered two-hop, `where` on degree, order by degree, filtered paths, `project`, `mergeV` by unique value | 1.5 to 1.9 | Not isolated; their round trips hardly grew |
| `tree`, `subgraph`, `match` | 4.4, 4.4, 2.3 | In `tree`, the fallback's memory meter is 41% of the front server's CPU, and garbage collection 23% |
| Triangles, reachability, `sample`, `choose`, `optional` | 0.4 to 0.7 | |
| 19 of 27 features at 1,000 items: searches, streaming, `g.tx()`, upserts | 1.1 to 3.7 | Not isolated |
| The other 8: writes, list and set properties, sorts, `explain`, `profile` | 0.1 to 0.9 | |

The next steps are to start the reads of several windows at once when no limit follows, and to make the meter's walks rarer.

## Not built

| Option | Estimate |
| --- | --- |
| A cache of plans by script text, with parameter slots | Parsing and planning are 21% of the front server and 8% of all tiers in the narrow mix. Values are inside predicates, closures and storage queries, and a limit changes the plan's structure |
| Groups in storage | At the ten largest hubs, a count in storage takes 4.6 ms of CPU and a sum 4.9; `groupCount()` on the front server takes 6.3 and a sum per neighbor 7.6. Scanning dominates, so it would save at most 40%. SR4 and SR5 at hubs now take 1.1 and 1.0 times Neo4j's CPU |
| Packed ids in batches | Id objects are 8% of the front server's allocation in the main benchmark, whose profile has no executor method above 2% |

## Shortest paths

The search from both ends advanced the smaller frontier by a whole level. For `a - hub - b`, both frontiers have one vertex after the first level, so it
read the hub's edges. Two options were considered. Counting degrees first adds a round trip per level, and a count visits the list. Instead, a level is now
interrupted after any batch if its rows make it costlier than the other side's next level, and a tie goes to the shallower side. A meeting of two incomplete levels
may be one hop too long, so it is returned only when either level ends. `call('shortestPath')` is the same operator.

## A mistake that tests found

An expression kept the step labels after a `choose` whose option had a reduction, which discards them. Two of 101,100 generated queries showed it, and none of
the first 4,550. Such a step is now an expression only at the end of its plan.

On the fallback, `group().by(...).by(....dedup()...)` buffered every traverser of a key. One of 101,100 generated queries needed 101 MB on 24 vertices and was refused.
The buffer now keeps one traverser per element.

No test ran `bench shapes` or `bench features`, and both had stopped working: one sent the server's own predicate class, and one entry of the other reused a key with new values.
