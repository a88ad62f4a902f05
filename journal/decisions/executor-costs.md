# The executor's remaining costs

## Problem

Most of `bench shapes` and `bench features` had become slower than on 0.1.0, and the fraud mixes missed their goals against Neo4j.
All figures are from 8 cores of a 32-core host whose other cores were busy. Equal runs differed by up to 2 times, and most changes were not timed alone.

## Changes

| Change | Evidence |
| --- | --- |
| Windows of 4,096 rows, which grow 16-fold unless a limit follows. Overlapping windows was not built: it evaluates rows that a limit may never need | Round trips of the two-hop sum fell from 14 to 7, but those of `not` stayed at 19 |
| `has` without a record no longer waits to learn a record's size | `not` from 19 to 7, `groupCount` from 18 to 6 |
| No send interval while a front server has about one request in progress. A long query made its lane look busy | Found by reading. With the row above, `where on degree` fell from 5.6 to 2.7 ms (one run each). Heavy-query pacing does not apply to an idle lane |
| The fallback reserves twice its estimates instead of walking its objects, while under a third of the lane's pool is used | `tree`, `subgraph` and `match` take 1.1 to 1.2 times 0.1.0's time, from 4.4, 4.4 and 2.3 |
| Cached plans for read scripts. A script is compiled with two sets of probes, and the differences become slots | Parameter nodes in every builder were rejected as too invasive. Bytecode is not cached: its compilation takes a few microseconds |
| Expressions are compiled into closures; `select(all)` keeps only labeled values | With the rows above, the wide mix reached 1,459 operations/s per core in one run. A later build gave 829 and 936 on a busier host |
| Short edges stay encoded, one array each. Sharing the page's array would let one kept edge retain a whole page, uncharged | With numeric sort ranks, wide CR8 fell from 38 to 25 ms of CPU |
| The most advanced of the queries that hold much memory runs first | CR8 at hubs with 16 clients and a heap of 827 MiB fell from 5.3 s of CPU, with 9 evictions, to 0.7 s with none |
| A limit reaches `call('search')` again; plain ASCII skips the segmentation rules; look-ups of upserts skip most rewrites | These entries were 4.3, 1.7 and 1.2 to 1.5 times slower. **They were not timed afterwards** |
| `E(ids)` reads its claims in one batch | No clear gain: still 1.6 times 0.1.0's time |

## Results

| Ratio of operations per core to Neo4j, alternating runs of 8 s | Runs | Goal |
| --- | --- | --- |
| Narrow, 32 clients | 1.36, 0.88, 1.78 | 1.2 |
| Narrow, 128 clients | 1.96, 2.06, 1.94 | 2 |
| Wide, 32 clients | 0.74, 0.74, 0.82 | 2 |

In the run with 0.88, the cluster used 1.5 further cores, probably for a compaction. In the wide runs, complex reads had a p99 of 1.4 to 1.8 s, against 0.1 to 0.2 s
before moderate queries were paced on a transactional lane. That pacing is the suspected cause; it was not isolated. Seven of the 63 pairs of a query and a case set
took over 1.5 times Neo4j's CPU in one pass: CR3 (2.0) and CR8 (1.6) at hubs, and five of read-write queries (1.8 to 3.8), whose samples are only 10 or 100 requests.

## Mistakes

- Separate runs of `bench shapes` suggested that only 3 shapes were still slower. With both releases running and alternating every 40 ms, 22 were, 12 of them by over 10%
  and at most 1.48 times. So were 16 of 28 features by over 10%. Both counts precede the fixes to searches and upserts.
- One of 104,650 generated queries returned a vertex twice. A search with `or` tested a hit against its earlier alternatives without the keys of the other filters.
  With those keys, the seed passes: `firstSeed=1`, `readsPerRound=72`.
