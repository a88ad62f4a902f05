# RocksDB tuning

## Problem

With the first options, loading an edge into one replica cost 14 us at 5 million edges, and 57% of the profile was
inserting into the write buffer's skip list. A node of the 200-million-edge cluster holds 20 times as much, which adds
compaction.

All figures are from `GraphStoreBenchmark`: CPU microseconds and disk bytes per edge, both halves, with vertices and claims.
The variants of a table ran side by side, once each, on a shared host.

## The write buffer

5 million edges, load average 11.

| Variant | Total | Write | Flush and compaction | Bytes |
| --- | --- | --- | --- | --- |
| First options | 14.2 | 8.5 | 4.4 | 52.2 |
| **Sorted batches** | 10.9 | 5.5 | 4.1 | 51.9 |
| Sorted, huge pages for `malloc` and 8 MiB arena blocks | 11.3 | 5.7 | 4.2 | 51.9 |
| Sorted, 32 MiB write buffer instead of 128 | 13.4 | 4.2 | 7.9 | 46.1 |
| **Sorted, Bloom filters on prefixes only** | 10.2 | 5.0 | 3.8 | 48.3 |

I expected TLB misses to dominate the skip list, but huge pages changed nothing.

## Compaction

10 million edges with the write buffer, file and level sizes divided by 10, which gives the tree of a node with 100 million
edges. Load average 33 to 45. The write costs about 2 us less than with a full-size buffer.

| Variant | Total | Flush and compaction | Bytes |
| --- | --- | --- | --- |
| Leveled, 4 files in level 0 (two runs) | 14.9, 14.0 | 9.9, 9.1 | 41.8, 41.9 |
| 8 files, half the base level | 15.5 | 10.4 | 42.7 |
| The same, multiplier 5 | 14.7 | 9.5 | 43.8 |
| 8 files, half the base level, LZ4 instead of Zstandard in the last level | 16.0 | 10.7 | 49.8 |
| **12 files, multiplier 8** | 11.6 | 6.9 | 41.7 |
| Universal | 9.7 | 4.8 | 49.8 |
| Universal, Zstandard everywhere | 9.6 | 4.9 | 46.3 |

LZ4 saved no CPU: merging costs more than compressing. Universal compaction is 2 us cheaper than the choice, but its full
merges need the data's size again in free space, on all nodes of a host at about the same time. The index store has no
prefix filters, so its scans would visit every level-0 file; it keeps 4.

With 12 files in level 0, a store of 5 million edges stayed there whole, in LZ4, at 60.7 bytes per edge. Zstandard level 1
in every level brought that to 49.8, for 2.4 instead of 2.2 us of flush and compaction (consecutive runs, load average 35).
