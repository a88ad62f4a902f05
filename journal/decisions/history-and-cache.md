# History and the read cache

## Problem

An operation reads about 50 keys, so one host needs about 5 million reads a second, at a snapshot, with a p99 of 20 ms.
A RocksDB miss costs 6 to 35 us here. A cache of tens of millions of Java objects would make collection pauses the p99,
and versions on disk would add a write per change and a seek per read.

## History

| Option | Outcome |
| --- | --- |
| Superseded values in RocksDB, as the first design said | Not built: a put and a delete per change on every replica, for data that lives seconds |
| Maps of undo records | Not built: several objects per change that all survive young collections |
| One append-only byte log per partition, chained by hash bucket | Chosen |

Each link of a chain carries the highest timestamp behind it. The usual read compares one number and is done, although
commits apply out of order. Collection drops the oldest array and touches nothing else. The log holds the value after each
change as well, so it is also the write-back buffer, and a background load is made current by replaying it. Applying a
bulk-loaded edge takes 1.4 us on the loop.

A single floor per partition would fail every slow loader transaction as soon as edges push history past its byte cap.
With per-bucket links a read fails only if it needs a dropped record, and the loader's existence checks never do.

Long scans first seemed to need a pin that extends history without bound. They take a RocksDB snapshot and a copy of the
few changes that it lacks instead.

## Cache

A ring of 4 MiB arrays with a set-associative index of `long`s, on the heap. Caffeine has several objects per entry, and
was measured at 1.1 to 1.6 us per adjacency read before this project began. Off-heap memory would need a copy before each
parse and explicit release in the simulator.

`GraphStoreBenchmark`, 10 million edges, 200,000 different vertices in frontiers of 4, shared host (load average 6), CPU
per vertex with the result objects:

| Read | Hit | Miss |
| --- | --- | --- |
| `has('flagged', true)` | 258 ns | 6.2 us |
| Whole vertex | 350 ns | 5.8 us |
| `in(3 labels).limit(20)` | 386 ns | 22 us |
| `out(3 labels).limit(20)` | 550 ns | 21 us |
| Newest 10 `paid` | 1.6 us | 20 us |
| Time window on `paid` | 1.6 us | 20 us |

An update overwrites its entry, and a growing entry gets 25% spare room. Appending a new copy for each payment of a hot
seller would push the cold entries out of the ring.

## Changes after profiling a cluster

3 storage nodes, 8 million edges, 10,000 operations/s, on an overloaded host (load average 40 to 60), so only shares of
the storage loop's samples are reported.

| Change | Effect |
| --- | --- |
| Probe the cache for all reads of a loop iteration together | Finding entries fell from 22% of the loop to 13%. It is two dependent memory loads per key, and one message holds too few keys to overlap them |
| Followers load the rows of a prepared write in the background | Synchronous RocksDB reads fell from 6.1% to 3.5%; the rest are commits with one participant. Measured together with the row above |
| The change log reuses its arrays | Not measured by itself |

## Warming

By calculation, with Zipf 0.9 over 9 million accounts about a quarter of the draws are still first-time keys after
6 million operations, so a cache that fills only on misses stays cold for the whole benchmark. A leader therefore scans
a key space into the free part of the cache once the misses in that space have cost as much as its previous scan.

The first trigger told a bulk load from live traffic by the write rate. A slow load would have passed for live traffic,
used up the one scan, and filled the cache with lists that were still growing.
