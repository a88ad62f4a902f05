# The front cache and its change stream

## Problem

At full size each round trip to storage costs about 50 ms, because it waits for the slowest of 60 nodes ([time-at-full-size](../measurements/time-at-full-size.md)), and a traversal
takes 3.8. On one host, storage reads 33 to 60 keys per operation. A prototype had shown that a cache which only invalidates gains nothing on 40 front servers: a hot list is
written more often than one front server reads it. It knew only integer ids and unfiltered lists, never evicted, and failed all reads while any partition had no leader.

## Decision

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

## Checks

One simulator seed in three has the cache. A further lane reads through it throughout and compares each result with storage's, 100 ms later: an immediate comparison would
raise the leader's timestamp, and so hide a sync that fails to. Random seeds catch 15 of the 17 deliberate bugs, each by seed 41. The lease and an omitted mutation need
scripted tests. The first two versions of the lease's test passed with the bug: the deposed leader heard of its successor before the sync reached its loop.

I expected the epoch in an entry to be redundant, since a recovery elects new leaders. Seed 17 of `--lose-majority` returns a stale value without it.
