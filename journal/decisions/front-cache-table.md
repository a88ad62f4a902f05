# Why the first front cache lost, and its replacement

## Problem

On a quiet host of 32 cores, `bench capacity --rates 45000` was slower with the [first cache](front-cache.md) than without, although storage read 1.7 keys per operation instead of 56,
and a request took 0.55 read round trips instead of 2.22. Three runs each:

| | Completed per second | Front, us per operation | Storage, us | Traversal p50, ms |
| --- | --- | --- | --- | --- |
| No cache | 45,000 in each | 83; 82; 80 | 109; 109; 103 | 8.8; 8.5; 7.8 |
| `--front-cache-percent=30` | 32,456; 34,170; 28,883, with 173,000 to 258,000 failures | 192; 181; 223 | 113; 105; 139 | 153 to 272 |

All other figures here come from a shared host with a load average of 25 to 160, on which a load from main memory took several times as long as usual. Use their ratios and counts.

## Cause

One front server with one lane, 3 storage nodes and 12,000 operations/s reproduced it: 5,992/s completed at 197 us on the front server, against 12,000/s at 66 us without the cache.

| Where | Share | Why |
| --- | --- | --- |
| Look-ups | About 30% of the lane, or 1.5 us per key | Three per vertex for three labels, each with a key buffer, a monitor, a copy and wire bytes. A key whose partition was closing, as nearly every first hop was, was evaluated twice |
| The cache's loop | 30% of a core | Each change rewrote its entry three times in a bucket table, and a fill took one entry and one read per label |

The lane was 73% busy without the cache, so that addition saturated it. Its queue then filled the admission limit, and refusals and their retries took the rest.
Two guesses were wrong. The warm-up did run the cache. With one lane, the monitors cost under 1%.

## Decision

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Memory | Immutable records in append-only arrays of up to 256 KiB, and an index of longs. An array is reused only after the reads that could see it, so a reader needs no lock, copy or validation | An array per entry: 450,000 replacements a second would dirty as many cards of a large array of references. A sequence lock on the bucket table: a reader must copy first. Neither was built |
| Key | Vertex and direction, with a list per label that was read | The label set of a query, which is unbounded and repeats edges |
| Names | Two-byte tokens of one table for the process, which is replaced with all entries when it is full | Strings, which are half of a row |
| Pending changes | The entry becomes an object until its merge, and keeps its value after each commit | Only the base and the newest value. That was built: reads at the stable timestamp precede the newest commit of a hot key, and applied up to 32 changes to a 10 KB list each |
| Order of a list | That of storage's keys, with a flag for whether it is also the order of the values | The order of the values, which selected other edges than storage for mixed types |
| Fills | A budget that look-ups earn, and a bounded queue | The second miss alone, which does not stop a cache that is too small from thrashing |
| Syncs | Twice per lag of the stable timestamp, and at least every 10 ms. A write's read of one or two keys goes to storage | One per timestamp, which the reads of `mergeE` would force |

The earlier entry rejected a log because updates would cycle it. They do, but an entry that is written 64 times without a read now leaves, and cleaning costs 5% of the cache's loop.

## Each change's gain

One run each, on the small cluster at 12,000/s. Other changes landed between the rows, and the last has two lanes.

| Version | Completed | Look-ups, us per operation | Cache's loop, us | Syncs per operation | Traversal p50, ms |
| --- | --- | --- | --- | --- | --- |
| First cache | 5,992 | About 40 | 50 | 0.12 | Failed |
| The log, one entry per direction, hits into columns | 11,739 | 21 | 23 | 0.07 | 30 |
| Prefetching in loops of their own | 12,000 | Not separated | 22 | 0.13 | 6.8 |
| The [replicated filter](replicated-filter.md), [stable timestamps](../../docs/transactions.md#the-stable-timestamp) and paced syncs | 12,000 | 12 | 14 | 0.07 | 5.9 |

On the quiet host, the third version ran once at 90,000/s with three lanes, and still lost on the front server: 132 us against 95 without the cache, while storage took 90 against 107.
It had neither the filter nor the sync at the fresh timestamp. Its capacity was 68,103/s against 68,906, at a traversal p50 of 6.2 ms against 7.8.

A later version with the filter and the fresh sync, but without the changes to long lists and to collections below, ran there once per rate:

| Offered per second | Without the cache: front + storage, us; traversal p50, p99 in ms | With it |
| --- | --- | --- |
| 1,000 | 884 + 1,218; 1.8, 5 | 815 + 1,200; 1.1, 4 |
| 45,000 | 157 + 187; 5.7, 15 | 193 + 163; 2.4, 10 |
| 60,000 | 115 + 141; 7.1, 16 | 150 + 117; 4.0, 12 |
| 95,000 and 100,000 | 94 + 105; 13, 38 | 114 + 69; 5.8, 20 |
| 135,000 | Not run | 90 + 58; 13, 39, without a failure |

So the cache halves the median and raises the ceiling, but saves little CPU: a lane spends what it saves on smaller batches, and each front server applies every write.
In the search for capacity, it still lost to the tail: 57,238/s against 73,826, in one run each.

With uniform keys and about a fifth of the entries cached, the small cluster at 16,000/s took 229 us per operation against 221, at a p50 of 8.3 ms in both, and read 5.1 keys instead of 23.5. That is one run each.

## Young collections

I first left removed segments to the collector, and expected a few large arrays to cost it nothing. But every appended byte is in a new array, which survives and is copied three times. On the quiet host,
collections took 4 to 14 ms of each second with the cache, and at most 2 without. On the small cluster at 20,000/s with 55% writes, one run each:

| | Survivors of a first collection, MB | Median pause, ms |
| --- | --- | --- |
| New segments | 9.8 | 7.1 |
| Reused segments | 7.2 | 5.5 |
| Old values also retained for twice the lag, instead of 100 ms | 4.3 | 8.3 |

The survivors include the requests in progress. The pauses follow the load of the shared host more than the change, so the gain in latency is not measured.

## Against the roofline

One thread, 180 partitions, 1.8 million entries in 630 MB, uniform keys. Each cell is the range of the last three of five repetitions, in CPU time.

| Per key | First cache, ns | Now, ns | The same with 1,000 keys | Allocated bytes |
| --- | --- | --- | --- | --- |
| Test of a row | 455 to 502 | 204 to 224 | 95 to 138 | 36 |
| The same, rejected by a filter | | 38 to 56 | 29 to 34 | 12 |
| Six neighbors over three labels | 1,482 to 1,573 | 415 to 551 | 230 to 510 | 174, with the results |
| Change to an uncached key | 181 to 192 | 106 to 157 | | 45 |
| Change to a cached key, with its merge | 2,467 to 2,739 | 1,437 to 1,830 | | 1,600 |

The first column is from the earlier entry, on another overloaded host. A hit needs two dependent loads from main memory, which overlap within a step. In a real lane, a step has about five
located keys, so those loads were still a third of the look-ups, at 320 ns per key. That is the floor of this layout on that host.

Every front server applies every write, and half of them go to hot keys with long lists. A payment between 200 such accounts took 4,997; 4,318; 4,185 ns and 15.9 KB per change, with two scans and two copies of
256 edges. With a count in the list, slack before its truncation, and 128 edges for a limit of 100, it takes 1,807; 1,103; 1,666 ns and 5.2 KB, in alternating runs.

Prefetching first gained little: with hashing and probing in the same loop as the load, a row took 416 to 596 ns, and 284 to 308 with loops that only load.
I expected the scratch arrays to be cheapest when reused. Fresh ones were about a fifth faster, probably because G1 fences each store of a reference into an old array.

A change takes 55 bytes in the stream instead of 73, since it names its vertex once and uses the partition's tokens. At 150,000 payments a second, that is 25 MB/s for each front server,
and 5 to 7% of a core if no key is cached, or 65 to 82% if all are. The goal of tens of nanoseconds for an uncached change is missed on this host.

## The overlapped timestamp

An exhaustive model has two blind writers `W` and `T` of keys `k` and `x`, a reader `S` of both and a reader `R` of `k`. It searches a serial order that explains the reads and respects real time.

| Protocol | Interleavings | Without such an order |
| --- | --- | --- |
| Timestamp, then sync | 92,400 | 0 |
| Sync beside the timestamp | 16,800 | 3; the first is the history that the earlier entry argued |
| Reads at any stable timestamp, and writes acknowledged once that covers them | 804,458 | 0 |
| The same, acknowledged at once | 905,100 | 91,464 |

So the counterexample is real, and stable timestamps are the sound way to save the round trip: partitions close the fresh timestamp before any read takes it.

## Checks

All 25 deliberate bugs of the cache were seen to fail: 13 within 10 seeds that all had the cache, and 12 in scripted tests. Both epoch checks now have one. The harm of a sync from an ended epoch is not
a stale entry, as I had assumed: it raises the leader's commits above the timestamps of the restored cluster, which hides acknowledged writes from every reader.
`DifferentialTest`, `GherkinTest` and four tests of semantics passed once with the cache on and a filter for every test.
