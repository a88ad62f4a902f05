# CPU time and pauses of a storage node

## Problem

At 60,000 operations/s on one host, storage took 83 to 86 us per operation, against a goal of 50. One of three nodes at 30,000/s, on 16 cores of a
shared 32-core host, had these shares:

| Part | Share | Unit cost |
| --- | --- | --- |
| Reads from memory | 28% | 370 ns per key, of which 110 wait for the cache's index and entries |
| Applying entries, on three replicas | 15% | 16 us per write and replica |
| Sockets and polling | 14% | 44 us per frame sent |
| Loads and scans of other threads, with their hand-overs | 12% | |
| Syncs, with their hand-overs | 9% | 290 us each |
| Write-back | 6% | 6 us per write and replica |
| Prepares and index pulls | 5% | |

## Roofline of a write

The inputs are estimates. A write changes about four keys on three replicas. Each key costs about four dependent cache misses of 100 ns in the cache and the change log, and 1.2 us in RocksDB's
skip list, which makes 19 us. Flushes and compactions add about 10, and two prepares about 5. Each node's 250 syncs and 1,000 Raft frames a second cost 47 us per
write at 15,000 writes/s on six nodes, and less at higher rates.

The floor with this cycle and this store is thus about 80 us per write, or 20 per operation, and a write takes about twice that. With 150 ns per key, reads add 10,
and their frames 10. A goal of 50 therefore needs every part near its floor; **it is not met.**

## Changes

Unless stated, figures are from three alternating runs of 4 + 6 + 4 nodes with 2 million edges at 60,000/s, on a quiet 32-core host.

| Change | Gain |
| --- | --- |
| Look-ups that RocksDB can answer from memory run on the loop | Disk threads took 8.3, 8.5 and 8.1 us per operation instead of 12.1, 10.9 and 11.0. The loop took about 1 us more |
| `ByteReader` does not escape in `readVarInt` | A cached read allocates 54 bytes per key instead of 125, and takes 135 to 146 ns instead of 160 to 164, in a microbenchmark on a busy host |
| Heap pages are mapped ahead of G1 | The longest pause was 10, 11 and 10 ms instead of 54, 13 and 12 |
| Those three together | 83.2, 83.6 and 83.3 us per operation instead of 91.5, 85.1 and 83.1 |
| RocksDB keeps an insertion hint | 1,204 and 1,241 ns per key instead of 1,479 and 1,391, in a microbenchmark |
| A replica without readers evicts a long list instead of rewriting it | Followers' `updateLists` was 3.0% of the samples before and 1.8% after, in one profile each on a busy host |
| Those two with the compiler's options, after the packed cache and a doubled frame budget | 92.9, 95.2 and 98.7 us instead of 98.2, 95.4 and 106.2. Write-back took 3.0, 3.1 and 3.4 instead of 3.8, 3.7 and 3.8. The loop was unchanged |

I had expected the look-ups to save 7 us. Most of their cost is in RocksDB, on any thread, and not in waking one.

### Pauses

Young pauses took either 3 to 5 ms or 19 to 27 ms. The long ones promoted into new regions and had 50 to 80 ms of system time: a page fault of this virtual machine also
faults in its host. `-XX:+AlwaysPreTouch` was not timed. At that rate it would add about half a minute of CPU time to each start, and make the heaps of a
local cluster resident. A thread now calls `madvise(MADV_POPULATE_WRITE)` for a 48th of the heap beyond each generation. Only the first run on a machine meets
pages that its host has never mapped, and that run was the old version's, so the table does not isolate this gain.

A young pause is mostly the copying of objects that live for many seconds. Three nodes of one cluster ran with different thresholds at the same time, at 9,000 writes/s with a young generation of 531 MiB.
The figures are over 16 collections of one run. The host was overloaded, so only the bytes are reliable.

| `MaxTenuringThreshold` | Copied per pause, MB | Promoted per pause, MB | Median pause, ms |
| --- | --- | --- | --- |
| 2 | 27.5 | 6.9 | 22.6 |
| **1** | 20.0 | 7.5 | 20.8 |
| 0 | 14.9 | 15.2 | 19.2 |

### Compile time

CPU seconds of the compilers per storage node, over a bulk load and 40 s of traffic without a warm-up, with two lanes. All nodes had the options.

| Options | Compilers, s | Storage per operation when warm, us | p50 of traversals in the first 12 s, ms |
| --- | --- | --- | --- |
| None | 40.7, 36.1, 37.1 | 102.1, 90.6, 82.7 | 3,146, 27, 28 |
| `InlineSmallCode=1500 MaxInlineLevel=9 LoopUnrollLimit=0 LoopOptsCount=5` | 29.4, 27.8, 27.3 | 87.3, 90.8, 81.2 | 18, 11, 15 |
| `InlineSmallCode=1000 MaxInlineLevel=9` | 24.8, 22.6, 24.3 | 96.3, 88.3, 84.4 | 12, 9, 10 |
| **The same with `FreqInlineSize=150 LoopOptsCount=5 LoopUnrollLimit=0 -UseLoopPredicate`** | 18.3, 18.2, 17.5 | 89.3, 81.6, 81.6 | 9, 7, 8 |

The host became faster from round to round, and stole much time in the first run.

## Against release 0.1.0

Storage became more expensive while these changes landed. Loop CPU per operation at 60,000/s, three runs each, on different machines per row:

| Build | Loop, us | Frames per node and second |
| --- | --- | --- |
| `7ce17ea2`, with the first three changes | 63, 65, 65 | 3,300 |
| `9b71dc84`, with the packed cache and a doubled frame budget | 74, 72, 77 | 4,200 to 4,600 |
| `0d46c224` | 80, 76, 79 | 3,900 to 4,500 |
| Release 0.1.0, alternating with that | 65, 60, 57 | 6,500 to 7,100 |

The two causes in the second row were not timed apart; at 44 us each, the frames explain about 5 us. The loops are now about 90% busy at 62,000 to 68,000/s. Running
look-ups on the loop adds about 1 us to that limit. Two lanes completed 58,000 to 63,000 of 100,000/s and one lane 53,000 to 63,000, so one stays the default. Two storage loops were not timed.

In simultaneous profiles of both versions on an overloaded host, applying was 17% of the samples against 10%, with equal totals. Assembling long values from the cache's chunks
was at least 3%. That does not explain the whole gap.

At 1,000/s a node syncs 250 times a second instead of 375. An idle node's loop takes 11 to 14 ms of CPU a second instead of 7. Loading 2 million edges into a
warmed-up cluster took 5.0, 5.3 and 5.6 s, against 10.1, 5.6 and 5.2.

## Dropped or not built

| Option | Reason |
| --- | --- |
| Reads refer to their template by index | No gain in the microbenchmark. The profiler had attributed the inlined loop to the template's look-up |
| Write buffers of 32 MiB | Insertion takes half the time, but compactions get another level. Not timed in a cluster |
| Huge pages for RocksDB's arenas | 5 to 15% of insertion, and needs variables in each node's environment |
| One sync for all loops | An estimated 5% with three loops, and nothing with one. It needs a shared log file |
| Appends to each follower in alternate cycles | It would halve Raft's frames, an estimated 3% at 60,000/s, but delay commits and follower reads |
| A mapped restart record | 0.5%, and a kill could tear the record |
| Avoiding the inode write of each sync | It stores the modification time, and only on ext4 without a journal |

## Two loops on one host

The commit "Try two lanes and two storage loops on one host" gives each local front server two lanes and each storage node two data loops. Three alternating runs against `dfbad4bf` on 32 cores, with 2 million edges and steps of 8 to 10 s:

| Offered per second | One loop: per core; traversal p99 in ms | Two loops |
| --- | --- | --- |
| 45,000 | 4,564, 4,766, 4,879; 20, 19, 18 | 2,802, 2,798, 2,817; 53, 18, 17 |
| 60,000 | 5,089, 5,170, 5,344; 59, 55, 29 | 3,228, 3,290, 3,324; 63, 27, 36 |
| 80,000 | 63,000 to 76,000 complete | 4,403, 4,441, 4,465; 74, 34, 43 |
| 100,000 | 56,000 to 74,000 complete | 93,000 to 100,000 complete, at 4,825 to 5,120 per core |

The second loop raises the ceiling by half, but not the highest rate within the limits, and costs 40% of the figure per core. One stays the default.

## Wrong guesses about compiled code

One node of a running cluster was restarted with the change, and its loop's CPU time divided by that of its peers. That ratio repeats within 2%.

| Guess | Ratio before, after |
| --- | --- |
| The storage node's limits on inlining make its code slow | 1.03, 1.03 |
| The warm-up's varied requests pollute a front server's type profiles | 1.00, 0.985 without a warm-up |
