# The front cache and its change stream

## Problem

At full size each round trip to storage costs about 50 ms, because it waits for the slowest of 60 nodes ([time-at-full-size](../measurements/time-at-full-size.md)), and a traversal
takes 3.8. On one host, storage reads 33 to 60 keys per operation. A prototype had shown that a cache which only invalidates gains nothing on 40 front servers: a hot list is
written more often than one front server reads it. It knew only integer ids and unfiltered lists, never evicted, and failed all reads while any partition had no leader.

## Decision

This first version was slower than no cache. [front-cache-table](front-cache-table.md) has the cause, and replaces its table, its keys and its order of lists.

[docs/front-cache.md](../../docs/front-cache.md) has the protocol. These choices differ from the prototype's.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How an entry is added | By a read of its own, after the second miss. The entry first collects events, and is read at a new timestamp once all earlier locks are released | Caching the answer of the request's own read. That needs a record of recent changes to uncached keys, or a stream position in every answer, and it ties the entry to one query. The price is one more read per entry |
| What an entry is | A row, or the first edges of one vertex, direction and label, with all properties | The result of a query: time windows differ in every request, and one event would have to find every query that it affects |
| Updates | A base and its unmerged changes, merged 100 ms after the commit | One version: a request whose snapshot is a few milliseconds old would miss every hot key |
| Who writes | One more event loop. The lanes copy an entry under its partition's lock | Any lane: responses then reach the cache out of order, and every lane would receive every event |
| Discarding a partition | Each stream has a table of its own, which is replaced whole | Generation numbers in one table: stale and erased values would stay until they are evicted |
| The table | `ChunkedCache`, behind a lock. Only `put` needs its loop, and only the cache's loop calls that | A log with optimistic reads: 450,000 changes a second would cycle it every few seconds |
| Calls | One per storage node and frame, up to eight open. The leader remembers how far it has sent | No state for a reader: either one open call, which adds half a round trip, or each event is sent once per open call |
| Order of an unordered list | That of storage. The sync carries the order of the partition's labels | Any order is legal, but `range(0, 10)` and `range(10, 20)` would overlap when one hits and the other misses |

Filters and orders are the `PropertyFilter`, `AdjacencyQuery.matches` and `PropertyOrder` that storage uses. The loops around them exist twice, since storage's stored form
has name tokens that are local to a partition.

Two rules exist only for the hottest keys at full size, where a write is pending for 100 ms or more, and such a key has hundreds. Both have unit tests, and neither was measured under that load.

- A property with many unmerged changes is excluded from its row. Otherwise the row is removed, and the busiest accounts miss in nearly every test of `flagged`.
- A filling entry keeps 16 times as many changes. It cannot tell yet which edges lie past its end, so the busiest lists would never be filled.

## Gains

Counts of `bin/simulate --costs` at the commit that added the cache, without and with `--front-cache`: 40,000 edges, two front servers, one run. The cache is still filling during it.

| Operation | Round trips | Keys that storage reads, fills included | Message bytes |
| --- | --- | --- | --- |
| Standard mix | 3.78; 2.86 | 33.0; 3.2 | 933; 625 |
| Two hops | 4.00; 2.56 | 94.6; 11.6 | 875; 352 |
| Four hops | 5.00; 2.70 | 89.4; 10.1 | 2,204; 420 |
| Windowed mix | 3.79; 2.88 | 27.4; 3.3 | 1,804; 923 |
| Windowed, four hops | 5.00; 3.10 | 73.3; 12.5 | 6,190; 1,290 |
| Add a payment | 4.21; 4.00 | 2.0; 0.1 | 1,095; 1,626 |

A read of one key and a search gain no round trip, since the sync replaces their one read. Without the optimizing compiler, the front server allocated three times as much per operation.
**Capacity and latency on a quiet host are not measured.**

In a profile of a lane on real processes, look-ups took 44% of its time, and half of that was waiting for memory. `CachePrefetcher` overlaps those waits. The table has the CPU time of one thread
over 180 partitions with 1.8 million entries and uniform keys. The host was overloaded, so only the ratios mean something; each cell is the range of three repetitions in one process.

| Per key | Without; with prefetching, ns | Allocated bytes |
| --- | --- | --- |
| Test of a row | 894 to 911; 455 to 502 | 96 |
| First neighbors over three labels | 2,378 to 2,712; 1,482 to 1,573 | 376 |
| Change to an uncached key | 385 to 394; 181 to 192 | 24, and 0 since the look-up takes no slice |
| Change to a cached row, with its merge | 2,467 to 2,739; not measured | 2,655 |

The first version loaded each key's bucket id while hashing the next, and gained only a quarter. A change takes 73 bytes in the stream, so 450,000 a second are about 30 MB/s for each front server.
The goal for an uncached key was tens of nanoseconds, and is missed. If every key is cached, that rate would also take about one core at these times.

## Not built: the timestamp beside the first read

The prototype saved one more round trip. A request sends its sync together with its timestamp request, reads at the last closed timestamp `c`, and succeeds if none of its entries has a known later write.
Its model checked that each read is a snapshot, and has every acknowledged write to its keys. It did not check cycles, and the rule breaks the real-time order of P6:

1. `S` obtains the snapshot `s > c`. `T` then writes `x`, commits above `s`, and is acknowledged.
2. `R` begins, syncs the partition of `k`, and returns the old value of `k`. That sync raised the partition's timestamp only to `c`.
3. `W`, a slow write whose attempt timestamp is below `s`, now locks `k`, and commits at or below `s`.
4. `S` reads `k` and `x`. It sees `W`, and not `T`.

So `R` precedes `W`, `W` precedes `S`, `S` precedes `T`, and `T` ended before `R` began. A [model](front-cache-table.md#the-overlapped-timestamp) later confirmed it. With two round trips, the sync of `R` raises `W` above `T`.
Every repair that I found makes `W` obtain a timestamp after it has locked, which adds a round trip to writes. The same holds for closing timestamps ahead of the metadata partition.
Sending the timestamp from the metadata leader through the storage nodes would save half a round trip, and keeps the order.
A hit later lost its second round trip in another way: [stable timestamps](stable-timestamps.md).

## Checks

One simulator seed in three has the cache. A further lane reads through it throughout and compares each result with storage's, 100 ms later: an immediate comparison would
raise the leader's timestamp, and so hide a sync that fails to. Random seeds have caught 16 of the 18 deliberate bugs. The lease and an omitted mutation need
scripted tests. The first two versions of the lease's test passed with the bug: the deposed leader heard of its successor before the sync reached its loop.

The rules for hot keys then hid two more from 200 seeds, an evicted fill and an extended list, so those have unit tests too.

I expected the epoch in an entry to be redundant, since a recovery elects new leaders. Seed 17 of `--lose-majority` returned a stale value without it.
The leader's own check of the epoch is not covered: 600 such seeds pass without it.

One run of the fault runner for 300 s, with `--front-cache-percent=20` and 200 benchmark operations a second, found no violation.

After the rules for hot keys, about 800 seeds of `--lose-majority` passed without the epoch of an entry. Both rules have a scripted test now.
