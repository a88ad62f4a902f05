# The packed read cache

## Problem

With 512 MiB of heap and 40 million edges, an operation missed 5.2 keys, and `bench cache-ratio` completed 2,700 operations/s per core.
Loads were 63% of a storage node's CPU, at 33 us each. Their profile was flat: no RocksDB function had more than 5%.
No tuning could make a miss four times cheaper, so misses had to become rarer.

The sizing model assumed entries of 45 to 60 bytes. An incoming head really has about 30, and the ring added about 25: a header of 10,
alignment, and an index slot of 8 that could not be filled. The index had one slot per 64 bytes of capacity, so it was full before the
ring was. The rows and heads that a node leads have 4.2 million entries, and the index had 3.2 million slots.

## Options

| Option | Bytes per entry beyond key and value | Outcome |
| --- | --- | --- |
| The ring with short headers and more slots | 17, plus the garbage of moved entries | By calculation, 10% more entries |
| One exact-size array per bucket | 5 | Not built: each insertion would leave 2 KiB of garbage in the old generation |
| Buckets for small values, the ring for large ones | 5 | Not built: a fixed split wastes most of the cache on some graph |
| **Fixed buckets, large values in chunks** | 5 | Chosen |

A bucket has 1,984 bytes, about 45 entries. A directory lets one bucket serve many hash slots until it fills, so a large cache with
little data stays small. Each entry has a 2-bit use count, so eviction takes unread entries first; the ring evicted by age.
Caffeine was not measured: its objects take about 100 bytes per entry, three times the value.

## Result

`bench cache-ratio --rates 30000` on 16 cores of a shared 32-core host, one run each. The ring had two intervals.

| | Misses per operation | Per core | Per core without the page cache |
| --- | --- | --- | --- |
| Ring | 5.7, 5.2 | 2,411, 2,746 | 1,690, 1,606 |
| Buckets, and warming by priority | 0.58 | 4,715 | 3,068 |

The two changes were not measured apart. The ring's first interval also included the end of a compaction.

The whole command, once, after the changes to warming below: `per_core_ratio` 0.90, and 0.71 without the page cache.

| Case | Per core at 10,000/s | Further rates: offered, completed, per core |
| --- | --- | --- |
| All cached | 2,634 | 45,000, 38,274, 6,289; 70,000, 34,782, 5,020 |
| A third | 2,517 | 25,000, 25,000, 4,540; 70,000, 42,770, 5,683 |
| No page cache | 2,043 | 40,000, 39,000, 4,460 |

The large cache completed less than the small one, which raises the ratio, and I don't know why. It may be the host, or that followers
then hold lists that each payment rewrites. The ring had given 6,354 per core with all cached, on another day and build; no alternating runs were made.

## A hit costs more

Nanoseconds of CPU per hit in batches of 128, half Zipf and half uniform, on a host with a load average of 130. Medians of 9 rounds.

| Entries | Ring, three runs | First version, three runs | Ring | Without a branch per tag word |
| --- | --- | --- | --- | --- |
| 3,000 | 37 (one run) | 93 (one run) | 59 | 84 |
| 400,000 | 107, 141, 110 | 194, 201, 213 | 133 | 169 |
| 8 million | 131, 122, 156 | 226, 258, 221 | 131 | 243 |

A look-up now waits for three dependent loads instead of two, and searches 45 tags instead of 8. At 35 keys per operation that is 1 to 4 us,
of about 200 on that host.

**Wrong guess.** I took the slowdown for stalled loads, and gave the entries' prefetch a phase of its own. That gained nothing: with
3,000 entries, which fit the processor's cache, the gap was nearly the same.

## Warming

A follower's pass or a pass over sorted lists could take the room that a leader's heads needed, because a pass, once started, ran to its end.
Now each page chooses the most urgent pass of its loop.

On 30 machines, traffic after a bulk load met an empty cache, and 26% of it was refused for 25 s. Warming without misses has the risk that
replicas warm before they know who leads. A leader may therefore replace the unread entries of other replicas. Pages used to enter the
cache in one task of 1 to 2 ms, which took 24% of a node's CPU from a loop that had none to spare; they now run in slices of background work.

## Long values

Shares of a storage node's CPU in single profiles, with 2 million edges. The head of a vertex with 32 edges has about 480 bytes, so every hub's was chunked.

| Build | Assembling chunks for reads | For writes |
| --- | --- | --- |
| Entries of at most 448 bytes | 1.7% | 1.6% |
| Also 2 MiB of assembled copies | 2.8%, on a node that had just restarted | 1.4% |
| Also entries of up to 704 bytes, and one probe for all chunks | Under 0.35% | Under 0.35% |

**Wrong guess.** I blamed the few lists of hot sellers, and expected the copies alone to remove the cost. Most of it was the heads of many mid-sized hubs.
The last row was not profiled without the copies.

## Warming that did not end

With everything cached, passes over the edges still took 15% of a restarted node's CPU a minute later. A pass became due after one miss per ten of its units, but a unit of edges
has dozens of keys, and each new vertex misses once. It is now one miss per ten keys. In the first minute after a bulk load, warming was still 13%, presumably from the first four passes, so this change's own gain is not established.
