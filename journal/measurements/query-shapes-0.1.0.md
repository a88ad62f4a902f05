# Query shapes on release 0.1.0

Each figure is the median latency of one sequential stock Java driver on a [query shape](../../docs/query-shapes.md). The round trips are
the batches of reads on the general path. Ids are integers, except in the last column, which is bytecode.

This is one run of `bench shapes --sample-ms 100` with 1 front, 3 storage and 2 index processes, on a shared 32-core host
that was also running the test suite, so differences below a third mean little. Most of HTTP's extra time is the driver's:
from a plain HTTP client, a request that reads nothing takes 0.16 ms.

| Shape | Round trips | Bytecode ms | Script ms | HTTP ms | String ids ms |
| --- | --- | --- | --- | --- | --- |
| one vertex | 1 | 1.12 | 1.63 | 7.08 | 1.88 |
| one hop | 3 | 1.72 | 1.98 | 5.19 | 1.71 |
| one hop with path | 3 | 1.48 | 1.74 | 4.40 | 2.27 |
| two-hop sum | 8 | 6.40 | 6.77 | 10.07 | 9.76 |
| filtered two-hop | 8 | 3.85 | 3.98 | 7.35 | 4.86 |
| repeat times | 6 | 8.98 | 9.07 | 12.07 | 16.89 |
| reachability | 7 | 20.30 | 38.76 | 33.58 | 40.50 |
| filtered paths | 21 | 8.10 | 10.39 | 11.24 | 16.07 |
| shortest path | 6 | 4.06 | 3.49 | 6.29 | 5.53 |
| breadth-first search | 5 | 21.26 | 22.11 | 24.37 | 19.63 |
| triangles | 6 | 71.06 | 73.76 | 66.68 | 70.96 |
| cyclic paths | 7 | 14.28 | 14.76 | 10.84 | 24.69 |
| where | 4 | 3.47 | 3.48 | 3.10 | 4.88 |
| not | 8 | 7.87 | 7.02 | 9.21 | 8.55 |
| where on degree | 9 | 4.27 | 4.04 | 7.21 | 5.08 |
| project | 6 | 5.50 | 3.63 | 7.74 | 5.63 |
| group | 8 | 9.11 | 9.30 | 11.97 | 11.02 |
| groupCount | 8 | 3.99 | 5.55 | 7.75 | 7.22 |
| union | 14 | 36.57 | 37.15 | 50.50 | 33.57 |
| order by degree | 8 | 5.26 | 4.60 | 4.02 | 5.77 |
| top edges per vertex | 3 | 3.67 | 3.30 | 4.32 | 4.92 |
| coalesce | 6 | 4.67 | 4.32 | 6.23 | 4.74 |
| choose | 6 | 11.33 | 12.42 | 14.44 | 13.36 |
| optional | 4 | 8.66 | 8.24 | 10.52 | 8.85 |
| select | 4 | 7.51 | 8.46 | 9.29 | 6.74 |
| compare along a path | 6 | 12.55 | 13.21 | 14.51 | 13.23 |
| match | 8 | 40.86 | 42.94 | 48.74 | 50.75 |
| tree | 8 | 41.39 | 41.66 | 45.93 | 31.97 |
| sample | 5 | 14.75 | 15.51 | 14.03 | 13.34 |
| dedup by property | 4 | 8.72 | 9.45 | 11.41 | 11.03 |
| edge scan | 26 | 63.37 | 62.19 | 59.62 | 63.41 |
| vertex scan | 8 | 25.09 | 25.82 | 32.66 | 27.00 |
| subgraph | 4 | 13.15 | 14.14 | 17.73 | 17.94 |
| set degree | 4 | 26.39 | 31.13 | 36.71 | 30.36 |
| add edges | 4 | 24.88 | 26.20 | 25.55 | 23.78 |
| drop edges | 2 | 4.88 | 4.41 | 6.56 | 4.57 |
| mergeV by id | 1 | 7.26 | 7.23 | 8.08 | 7.35 |
| mergeV by unique value | 1 | 10.04 | 9.43 | 10.44 | 5.85 |
| mergeV by computed map | 1 | 14.30 | 12.17 | 12.85 | 7.76 |
| mergeV by indexed value | 1 | 38.43 | 38.76 | 35.69 | 33.85 |
| mergeE | 2 | 16.11 | 16.40 | 14.50 | 11.79 |

## Beside the executor

Release 0.1.0 and `1983bea7` ran `bench shapes --sample-ms 100` three times on one virtual machine with 8 cores, with 1 front, 3 storage and 2 index processes. The
three runs of one version were consecutive, not alternating, and runs differ by up to a factor of four on the shortest shapes. These are 16
of the 41 shapes, as bytecode, among them the largest differences in both directions.

| Shape | Round trips, new | ms, new | Round trips, 0.1.0 | ms, 0.1.0 |
| --- | --- | --- | --- | --- |
| one vertex | 1 | 1.72, 2.79, 2.03 | 1 | 2.64, 0.91, 2.76 |
| one hop | 2 | 2.73, 3.10, 2.78 | 3 | 4.21, 1.02, 4.16 |
| two-hop sum | 14 | 20.46, 24.02, 13.35 | 8 | 12.98, 6.92, 14.24 |
| filtered two-hop | 6 | 12.48, 11.35, 7.10 | 8 | 5.57, 3.91, 6.47 |
| reachability | 10 | 10.78, 15.07, 12.79 | 7 | 52.49, 33.61, 39.99 |
| shortest path | 5 | 6.02, 5.29, 3.63 | 6 | 6.28, 5.27, 3.78 |
| triangles | 21 | 40.83, 23.25, 26.92 | 6 | 62.52, 101.28, 86.09 |
| not | 20 | 22.90, 23.59, 12.47 | 8 | 6.28, 7.42, 14.02 |
| groupCount | 19 | 37.26, 24.61, 15.50 | 8 | 7.40, 7.61, 7.48 |
| union | 21 | 93.28, 79.36, 55.69 | 14 | 46.08, 40.90, 59.09 |
| coalesce | 9 | 19.50, 11.95, 9.08 | 6 | 5.95, 5.06, 5.34 |
| sample | 4 | 9.29, 5.99, 10.49 | 5 | 15.80, 16.84, 29.71 |
| mergeV by unique value | 1 | 15.30, 11.27, 10.75 | 1 | 13.28, 9.12, 14.98 |
| match | 8 | 186.44, 148.00, 151.22 | 8 | 53.01, 48.97, 58.42 |
| subgraph | 4 | 75.15, 71.14, 77.32 | 4 | 12.77, 18.63, 18.34 |
| tree | 8 | 251.36, 217.26, 228.60 | 8 | 43.05, 48.47, 39.56 |

`match`, `subgraph` and `tree` run on the fallback with the same round trips as before, so their loss is CPU time. It was not profiled; the
memory meter is the first suspect. On the executor, `not` and `groupCount` make over twice the round trips. Neither is fixed.
