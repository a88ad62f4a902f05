# Data larger than memory

## Problem

The [miss path](miss-path.md) had never run on a graph that exceeds the cache. The first comparison, on 40 million edges with a
third cached, gave 1,586 operations/s per core against 6,354: a ratio of 0.25, where release 0.1.0 had 0.31 to 0.42 and the goal
is 0.70. Index searches read the disk on their loop, and copies of indexes were limited to 18% of the heap.

Unless stated, figures are single runs on a shared 32-core host with a load average of 20 to 50. Counts repeat; CPU times are rough.

## The allocator

The storage slice is one node that leads 250 million edges (13.1 GB) with a heap of 7.2 GiB, at 9,833 operations/s.

| `MALLOC_ARENA_MAX` | Keys | Completed/s | Storage cores | Disk threads' CPU per miss, us | Traversal p99, ms |
| --- | --- | --- | --- | --- | --- |
| 2 | Zipf | 8,097 | 13.1 | 248 | Timeouts |
| | Uniform | 6,212 | 8.8 | 130 | Timeouts |
| 8 per core | Zipf | All | 4.3, 5.0 | 91, 99 | 14, 12 |
| | Uniform | All | 7.4, of which 2.4 compacted | 66 | 22 |

Local clusters set two arenas, which suited the 8 loading threads of 0.1.0. With 176 threads, the arenas' locks took 27% of the profile. Nodes
started by `node run` were not affected. The first two rows were still warming their cache, so they overstate this change's own gain.
The disk threads' time includes log syncs, about a seventh of it.

**Wrong guess.** I first tuned RocksDB on one thread and profiled a node at a low rate. Neither can show contention.

## The order of warming

Admission on the third miss changes a full cache slowly: 30,000 misses a second are about 3 MB. So what the warmer loads decides the
misses for many minutes. It loaded rows, then claims, then edges with their payment lists. Now the space whose misses cost most comes
first, and sorted lists come last. With 13 million edges on one node and 512 MiB of heap, 25 s after a start, in alternating runs:

| Order | Misses per operation | Storage cores at 5,000/s |
| --- | --- | --- |
| Fixed | 3.41, 3.42, 3.43 | 1.73, 1.49, 1.63 |
| By cost | 2.18, 2.41, 2.18 | 1.56, 1.49, 1.59 |

The gain in CPU is within the noise at this rate, where waking threads and syncing dominate.

## Table options that were not taken

CPU us per key on one thread: one base file, 7 files in level 0, a block cache of 24 MiB; medians of 9 alternating rounds.

| Variant | `get` | `multiGet` of 8 | Seek, new iterator | Seek, 8 per iterator |
| --- | --- | --- | --- | --- |
| Partitions of 16 KiB (kept) | 31.2 | 26.1 | 44.6 | 33.4 |
| Partitions of 128 KiB | 29.5 | 23.7 | 44.4 | 30.1 |
| Whole filters | 24.5 | 19.2 | 39.5 | 27.6 |
| Whole filters and indexes | 24.4 | 20.7 | 31.2 | 25.2 |
| Memory-mapped files | 42.0 | 35.5 | 58.8 | 48.5 |

Whole filters save about a fifth, but once they exceed the block cache, each miss reads megabytes. In the slice, seeks are 31% of the node's
CPU, their filters 9% and `pread` 3%: the cost is in visiting about ten sorted runs, so fewer files in level 0 are the next thing to try.

## Size on disk

Table files are a quarter larger than in 0.1.0, which used Zstandard and 8 KiB blocks. This is one file of 2.6 million keys from the loaded
store, with 8 MiB of block cache; seeks are medians of 11 alternating rounds.

| Format | MB | Index, KB | Writing, ns per key | Seek, us |
| --- | --- | --- | --- | --- |
| LZ4, 4 KiB | 44.0 | 494 | 287 | 13.2 |
| **The same, 16 index keys per restart point** | 43.9 | 219 | 266 | 13.9 |
| Also 32 data keys per restart point | 43.1 | 214 | 284 | 13.9 |
| LZ4HC | 41.0 | 493 | 771 | 13.2 |
| Zstandard, 4 KiB | 36.2 | 493 | 518 | 19.0 |
| Zstandard, 8 KiB | 34.6 | 245 | 492 | 22.6 |

LZ4 stays: cores decide a machine's size long before its disk does, and 0.1.0's format costs 9 us more per block read.

## Slices

One node's cores at 9,833 operations/s, and its misses per operation. The last two columns are with the [packed cache](packed-cache.md), and 125
million edges on half the memory.

| Keys, page cache | The ring, 250 million edges | Right after the load | Compacted |
| --- | --- | --- | --- |
| Zipf, yes | 5.0; 3.0 | 6.9; 2.1 | 3.1; 1.0 |
| Zipf, no | 6.6; 3.0 | 8.9; 1.9 | 3.4; 1.0 |
| Uniform, yes | 7.4; 5.3 | 8.5; 3.1 | 3.3; 1.5 |
| Uniform, no | 8.2; 5.4 | 9.8, with 5% refused; 3.1 | 3.7; 1.6 |

The load left 5 GB in 33 files of level 0. One thread did not finish their compaction in 200 s, and a restart began it again. A miss then took
2.3 reads, so with 1 ms per read the node managed only 44,000 misses a second. I compacted the store offline with 6 subcompactions, in 3 minutes.
Subcompactions in the product are the next thing to try. The build also differs between the last two columns, and I did not find out why the misses halved.

## Faults of the benchmark

A node with less memory has smaller levels, so the small case spent a third of its CPU on rewriting the loaded store. The large case
was still filling its cache while it was measured, which flattered the ratio. The command now waits for both.

## A damaged block read as absent

RocksDB's Java `multiGetAsList` returns null for a key that it could not read, as for an absent one. A cache miss on a damaged block would have
answered that the vertex does not exist. Each null is now confirmed by a `get`, which throws. That also lets a batch stop at 256 KiB, where it had copied up to 64 rows of any size.

## A slow disk

With the ring: the slice with 3 GiB of heap, uniform keys, no retries, and a preloaded library that adds 1 ms to each `pread`.

| Offered/s | Completed/s | Misses/s | Storage cores | Traversal p99, ms |
| --- | --- | --- | --- | --- |
| 500, Zipf | All | 4,500 | 1.8 | 22 |
| 3,500 | All | 43,000 | 6.5 | 43 |
| 5,000 | All | 61,900 | 8.8 | 57 |
| 15,000 | 9,498 | 98,200 | 10.6 | Failures |
| 3,500, right afterwards | All | 43,000 | 7.6 | 50 |

## Searches off the loop

Recent changes are mutable, so another thread cannot read them, and copying them would cost the loop more than the seek. A thread
therefore reads one page of the store alone, and the loop merges it with the layers that existed when the search began. No snapshot is
needed, because a posting leaves those only by becoming retired. The property test caught my first version, which packed a descending
page in that order.

**Failure.** With only a bound of 4,096 on the queue, an index slice without copies or page cache fell from 10,500 to 2,400 searches a second
and stayed there. A search scans the postings retired since its snapshot, so I concluded that waiting makes it dearer. A search now
fails after 100 ms in the queue.

**Wrong guess.** The collapse came back with that limit, down to 630 searches a second, but only on a store that an earlier run had used. The benchmark's
clock began at 0, below the stored watermark, so every search scanned all retired postings. That probably caused the first collapse too.

Copies are now segments of 512 KiB, of which one write-back merges at most 32 MiB, so they need no reserve for a second copy. The three
searched indexes of a node take 3.6 GB of a 7.2 GiB heap, and load in 90 s, during which p99 is up to 131 ms.

## Absent keys

While one node loaded vertices, 58% of its CPU was look-ups of absent rows and claims: 30% in `multiGet` and 23% in the `get` that confirms each null. A third of both was
the search for each file's filter partition, which 16 index keys per restart point had made linear. The table above has one file, and so missed that. A batch now starts after its first present
key, and the interval is 4. The disk threads then took 20 us per vertex instead of 30, in one sample each. The changes were not timed apart.

## The whole share, and freed memory

`storage-slice.sh` loaded 250 million edges in 1,013 s, and three subcompactions emptied level 0 in a further 112 s. Single runs of 20 s on 10 cores of a busy host. Each cell has Zipf and
uniform keys with the page cache, and then both without.

| State | Misses/s in thousands | Resident GB | Traversal p99, ms |
| --- | --- | --- | --- |
| Right after the load | 22, 31, 21, 31 | 16.0, 16.4, and 11 after a manual trim | 44, 37, 68, 238 |
| Restarted, with `-XX:TrimNativeHeapInterval=20000` | 7.4, 10.7, 7.2, 10.7 | 9.6 to 10.0 | 67, 381, 266, 199 |
| Restarted, trimming only above the budgets | 7.5, 10.9, 7.2, 10.9 | 11.5, 12.3, 9.9, 10.4 | 13, 15, failures, 20 |

The first row would have been killed on a machine of 16 GiB: glibc held 6 GB of freed blocks. Earlier slices had half the memory on a large host, and did not show it.

**Wrong guess.** I took the JVM's periodic trim for free. It locks each arena while it releases its chunks, for 75 to 200 ms in all on a smaller node. A trim above the budgets is rarer
and longer: the one in the last row cost 3,679 requests. Six nodes with 200 million edges trimmed 25 times in 22 minutes of jobs. An allocator that returns memory gradually, such as jemalloc, is the next thing to try.

The load had also filled the cache with every claim that it checked. Background reads no longer cache an absent claim. The load was not repeated with that change, so it is only the likely cause of the first row's misses.
