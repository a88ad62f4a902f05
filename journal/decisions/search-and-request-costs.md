# The fixed costs of a search and of a request

The profile of 200 million edges at 50,000 operations/s put the index tier at 15 to 22 us per operation, although only
4% of the operations reach it, and the decoding, checking and compiling of a request at 14% of a lane.

All runs below had 8 cores of a 32-core AMD EPYC virtual machine, shared with builds and tests.

## Decoding and compiling

A throwaway driver decodes, checks and compiles 590 requests in the workload's mix, with warm caches. Times are medians
per request, in three alternating runs; allocation repeats within 3%.

| Step | Before, ns | After, ns | Bytes before | Bytes after |
| --- | --- | --- | --- | --- |
| Frame and GraphBinary: an array reader, `StringCache`, no copies of arguments | 2,032, 2,316, 1,985 | 1,053, 1,197, 766 | 2,983 | 1,325 |
| The same step, then with `RequestFrameDecoder` | 1,053, 1,197, 766 | 976, 841, 484 | 1,325 | 1,379 |
| Checking. Its code is unchanged; step names are now interned | 642, 754, 648 | 225, 252, 180 | 150 | 150 |
| Compiling: interned names, and loops for four streams | 2,115, 2,494, 2,136 | 1,534, 1,569, 1,151 | 1,905 | 1,525 |

What remains of the compiler is flat, with no method above 2% of the driver. The response buffer is now sized from the
results instead of growing from 256 bytes; that has no measurement of its own.

In a later profile of the large cluster, which had other changes too, decoding had fallen from 6.7% of a lane to 3.4%,
frames from 1.4% to 0.6%, and compiling from 4.4% to 3.5%.

The write path is unchanged. Its largest parts are encoding and sending the prepares, 1.2% of a lane, and planning the
commit, 0.9%. A `mergeE` reads its edge only after the round that tests the vertices; overlapping the two would save
latency but no key read, and is not built.

## Pull rounds

Almost half of the index loop's time was in the kernel: 28% being woken, and 14% sending, mostly pulls. To give two
index nodes the search rate of the large run, every read of `bench run` became a search: 3,500 operations/s on 8 million
edges, with 2 front and 3 storage nodes. Each variant ran twice, alternately.

| Variant | Pulls per search | Index loops, us per operation | p50 of a search by phone, ms |
| --- | --- | --- | --- |
| Before | 1.67, 2.57 | 170, 163 | 7.3, 2.9 |
| The replica is chosen by time slice | 0.59, 2.18 | 97, 114 | 15.2, 2.9 |
| And the round delay falls slowly | 0.76, 0.76 | 112, 104 | 5.0, 4.6 |
| Before (an earlier series) | 1.65, 1.54 | 173, 176 | 8.6, 8.0 |
| Only the slowly falling delay | 0.84, 1.42 | 156, 161 | 15.5, 6.0 |
| That, and a 1 ms tick from 3,000 messages/s | 1.03, 1.35 | 169, 170 | 10.4, 6.1 |

The runs with a high p50 competed for the cores, which batches searches by itself.

- **Time slices.** A random choice makes both replicas pull all the time. Always preferring one would halve the rounds
  too, but also the capacity, and leave the other cold for a failover. The snapshot timestamp is a clock that all front
  servers share, so they alternate together.
- **The delay** was computed from the last round alone. A round with one search set it to zero, so the next round had one
  search as well. Remembering it costs a search about 2 ms at this rate; a sequential caller still waits for nothing.
- **Pacing the index loop** gained nothing: `parkNanos` took over the cost of the wake-ups.
- The storage loops did not get cheaper at this low rate (419 us with slices alone, 448 and 454 with both). We suspect
  that fewer pulls shorten their tick, which follows the message rate; that is not measured.

## Seeks

After that, RocksDB was the largest cost of the index loop: in one profile 20% for the seek, 8% for creating and closing
the iterator, and 7% for stepping it. The store had only 16 MB, so a seek is probably slow because the loop's processor
caches are cold after each sleep.

| Option | Outcome |
| --- | --- |
| One iterator per write-back | Not built. It saves only the 8%, and without an upper bound a seek may cross any number of tombstones |
| A cache of key ranges, updated per record | Not built. An update already costs about 1 us in a small tree, and there are many times more updates than searches |
| The whole index on the heap, in flat immutable arrays | Chosen. The write-back thread merges changes into an overlay, and rarely the overlay into the base. Large arrays are not copied by G1 |

With the same traffic as above, in three alternating runs, the index loops took 91, 101 and 102 us per operation without
the copy and 70, 64 and 69 with it. The copies took 19 MiB. 200 simulator seeds load one 826 times. An index larger than
the budget gains nothing, and `index verify` compares the store, not the copy.

## Compaction

A 10 s profile had missed the largest cost of all. Each replica flushed every 10 s, and after a few such files RocksDB
rewrote the whole base level: 9 to 14 us per operation of the workload, in bursts of a whole core.

A throwaway driver changed random values among 16 million postings and waited for compaction after each flush. One run
each; flushing cost 0.6 us per change in all of them.

| Changes per flush | Level-0 files | Changes in the run | Compaction, us per change | The writing thread, us per change |
| --- | --- | --- | --- | --- |
| 150,000, about 10 s of the large run | 4 | 9 million | 17.9 | 1.7 |
| 1 million | 4 | 9 million | 3.0 | 2.3 |
| 1 million | 8 | 9 million | 3.0 | 2.4 |
| 1 million | 4 | 24 million | 3.5 | 2.4 |
| **1 million** | **8** | 24 million | 2.1 | 2.5 |

The short run has too few compactions to tell 4 files from 8. The costs: a restart applies up to a million records
again, plus those of 10 s; storage keeps them that long; and a search that is not served from the heap visits more
files, which we did not measure.

The first version failed `IndexTraceTest.restartDuringScanServesNoIncompleteIndex`: a crash during a requested rebuild
brought the old postings back, because the discard had not been flushed. A discard now makes the next check flush.

## Index memory

An earlier hour of load showed an index node's RSS growing without an end in sight. Two replicas, still with the 10 s
flush and without copies on the heap, took 3,000 operations/s for 7 minutes. The block cache, to which the write buffers
are charged, may reach 40% of the heap's size. Figures are MiB.

| Minute | RSS, heap of 549 | Its block cache, limit 220 | RSS, heap of 48 | Its block cache, limit 19 |
| --- | --- | --- | --- | --- |
| 1 | 296 | 13 | 183 | 18 |
| 2 | 323 | 24 | 196 | 16 |
| 3 | 327 | 36 | 196 | 16 |
| 5 | 348 | 58 | 198 | 17 |
| 7 | 364 | 71 | 200 | 18 |

From the second minute the large node's RSS grows by 41 and its cache by 47, while the node whose cache is full grows by
4. After a full collection both heaps held 11 to 12 MiB. So the growth is the block cache filling up to its limit, now
reported as `stratagraph_store_cache_bytes`. Seven minutes cannot exclude a slow leak in those 4 MiB. A simulator run
shared the cores for part of the time, and the front servers refused 0.9% of the requests as overload; no answer was wrong.
