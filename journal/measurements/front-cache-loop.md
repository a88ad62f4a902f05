# What the front cache's loop costs on many machines

## Problem

On 30 machines of 4 cores (10 front servers, 45 partitions, 50 million edges, 147,500 operations/s), the cache's loop took about half a core of each front server, also with [interest sets](../decisions/interest-sets.md).
At 120 machines, a front server has the same traffic, but four times the partitions and the writes of the cluster.

## Profile

One front server of that cluster, 1,969 samples of the loop, with about 12,000 fills and 2 MB of events a second:

| Work | Share | Grows with |
| --- | --- | --- |
| Applying and merging changes | 45% | The cluster's write rate |
| Polling the fills that wait for their registration | 14% | Fills, times their latency |
| The rest of a fill: planning, reading and packing | 22% | The front server's misses |
| Interest updates | 7% | Fills and evictions |
| Sending syncs and frames | 4% | Storage nodes and partitions |

Within those, moving entries out of cleaned segments was 8%, most of it cache misses in the index. Zeroing segments was 4%, since each merge appends its whole entry again.
Four times the changes would have taken the loop past a core, and every cached read waits for that loop's syncs.

## Changes, and the gain of each

| Change | Gain |
| --- | --- |
| `77b1271d`: the fills of a partition share one registration, and 16 partitions a tick take turns | Not timed alone. It replaces the 14% by one poll per group |
| `6db670c2`: cleaning loads the index words of 64 entries first | Per moved entry, among 6 million in 45 tables: 100; 109; 98 ns, against 130; 157; 140. Alternating processes on a busy host |
| Both, on 30 machines | The loop took 37.5% of a core at 24,800 fills and 1.48 MB a second, against 41.8% at 21,600 and 1.56. Medians of about 50 windows of 10 s on ten front servers; **one run each, with other changes between them** |
| `9a31afd3`: above 90,000 units of work a second, a change takes more credit | None on 30 machines, which stay below the limit. See the next table |

## What the limit on changes trades

A model of the 120 machines at a sixtieth of their size: 3 million edges, 2,500 writes/s, and four front servers with 186 reads/s each. Each had a fixed surcharge, and all ran at once. One run, in its fourth minute:

| Surcharge | Changes of cached keys per second | The same times 60 | Missed keys per second | Read rounds per second |
| --- | --- | --- | --- | --- |
| 0 | 2,323 | 139,000 | 1,242 | 540 |
| 1 | 2,022 | 121,000 | 1,316 | 557 |
| 3 | 1,577 | 95,000 | 1,439 | 588 |
| 7, the highest | 1,193 | 72,000 | 1,555 | 619 |

The highest surcharge halves the changes for a quarter more misses. So the limit holds to about the target's write rate; beyond it, the changes are bounded only by two per hit, and four per fill.
Each front server of the model also ran a quarter of the writes, not a fortieth, and their reads are in the last two columns.

## At 120 machines

One front server of one run, with 180 partitions and up to 590,000 operations/s offered, of which the overloaded cluster completed a part. Its loop took 44 to 54% of a core, for 63,000 to 74,000 changes and
12,000 to 19,000 fills a second. No run without the limit was made. Changes were 45 to 52% of the loop, and sending syncs without their interest updates 2 to 3%.

One cost still grows with the partitions: finding and testing a partition's filter took 5 to 6% of the lanes, against 4% with 45 partitions.

## A new front server

With a cache, the warm-up's graph was soon cached, and its few tests selected no filter. Its cache now has 256 KiB, and samples tests 16 times as often. In 60,000 sample requests:

| Warm-up | Keys that storage read | Misses | Vertices scanned for a filter |
| --- | --- | --- | --- |
| No cache | 216,918 | | |
| 8 MiB | 63,254 | 12,805 | 0 |
| 256 KiB | 125,555 | 70,406 | 3,546 |

Three front servers then warmed up, and together received 4,500 operations/s, on an overloaded host. Three runs; the figures are of the first 10 s:

| Front server | Compilers' CPU, s | Loops' CPU per request, us | Refusals |
| --- | --- | --- | --- |
| No cache | 1.7; 1.4; 1.4 | 105; 92; 83 | 10,305; 0; 0 |
| Cache, old warm-up | 2.4; 2.3; 2.7 | 174; 165; 146 | 10,791; 0; 0 |
| Cache, new warm-up | 2.1; 2.4; 2.5 | 168; 166; 155 | 10,936; 2,660; 0 |

**The new warm-up gained nothing measurable on a front server, and a cold one still costs more with a cache than without.** It stays because a storage node's warm-up reads twice as many keys with it; that was not timed.
In the first run, the storage nodes had just started without a warm-up, and all three front servers refused alike.

## The default

One search for the capacity each, on one host with 200 million edges, at `4ac528ef`, which precedes the changes above:

| Cache | Operations/s | Per core | Front; storage, us | Key reads; read rounds | Hits |
| --- | --- | --- | --- | --- | --- |
| None | 76,509 | 3,768 | 107; 120 | 39.7; 1.99 | |
| 25% | 71,945 | 3,655 | 130; 111 | 9.7; 1.40 | 78% after 3.5 minutes, and rising |
| 5%, for the miss ratios of 15 billion edges | 66,045 | 3,598 | 134; 112 | Rounds: 1.51 | 73%; the model has 83% |

The cache was to be the default only if it won there, so it is off. On the 30 machines, where a round costs more, it lowered the p50 and p99 from 67 and 516 ms to 36 and 138, in one run each.

## Wrong guesses

- The profile named `cancelFill`, which suggested that fills timed out. It had no callees there, so I take its samples to be the polling loop around it.
- I expected the warm-up to cause a cold cache's extra compilations. They are spread over the whole package: about 30 more deoptimized sites, beside 163 without a cache.
- I expected a higher cost of a change to decline all account rows at once, since they have one ratio of reads to writes. The misses rise gradually.

## Not built

- Filling by a scan. A front server must otherwise miss each key once, which is why a large graph takes minutes.
- A copy of the interest set on the front server, with which a new key would not read its word's other entries: at most 7% of the loop.
- An interest in single properties. A row receives the changes of properties that no query reads.
