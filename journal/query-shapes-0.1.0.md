# Query shapes on release 0.1.0

Each figure is the median latency of one sequential stock Java driver on a [query shape](../docs/query-shapes.md). The round trips are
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
