# Index freshness

## The problem

A search must reflect every acknowledged write, from any front server, although the index is another tier that can lag,
pause or lose its disk. Three failures must not occur: two updates applied in the opposite order, a front server
dying between the storage write and the index write, and catch-up starving live searches.

| System | Index write | Order | Stale hits | Read your writes |
| --- | --- | --- | --- | --- |
| JanusGraph | After the storage commit; a failure is logged and the client sees success | No version | Not rechecked when the index covers the query | No |
| NebulaGraph full text, Neptune with OpenSearch | A consumer of the log | Log order | Not verified | No |
| Elasticsearch external versions | By the caller | Highest version, but a delete's version is forgotten after 60 s | - | After a refresh |
| Phoenix | Unverified row, data row, verified row | - | Checked by the reader | Yes, but an unavailable index blocks writes |
| Here | A log entry in the same atomic apply as the data | Log order | Always rechecked | Yes, and writes never wait for the index |

We take the log from the second row and the reader's check from Phoenix. What neither has is the barrier: a search waits
for one pull at its own snapshot, which returns the log end and the pending writes together.

All figures below come from a 32-core AMD EPYC virtual machine that other builds and clusters were using, at load
averages from 20 to 70. CPU times are inflated by that, and latencies mean little.

## Positions instead of version comparisons

The starting design stores a version in every posting, lets the highest version win, and keeps retired postings on disk
until a collection watermark passes them. But storage already resolves versions when it derives intent records, so for
one posting the log is in version order. A replica that applies records strictly by position needs no stored version, no
read before the write and no tombstone. A forwarded batch that arrives early waits in a small buffer; applying it early
would gain nothing, since freshness needs the whole prefix.

CPU per update (one posting retired, one made live), RocksDB flushes included: 2 million vertices, 2 million updates,
three alternating runs of a throwaway single-threaded driver. "Zipf" is the workload's pattern, skewed vertices and
ascending timestamps; "uniform" is random vertices and values.

| Variant | Zipf, us | Uniform, us |
| --- | --- | --- |
| Read, compare versions, write; retired postings stored (collection not counted) | 11.4 to 13.9 | 19.1 to 21.6 |
| Put and delete in position order | 5.1 to 6.5 | 9.6 to 12.1 |
| The same through a sorted buffer of 32,768 changes (a `TreeMap`) | 3.0 to 3.9 | 6.4 to 7.2 |
| A buffer of 131,072 (a later set of runs) | 3.2 to 3.4 | 6.0 to 7.0 |
| That buffer in packed leaves, `ChangeBuffer` (beside the previous row) | 2.8 to 3.0 | 4.6 to 5.4 |

The buffer also fixes "flagged in the last 5 seconds". With one vertex taking 24,950 of the 25,000 latest updates, a
limit-50 range cost 3,800 to 5,500 us over RocksDB's tombstones, and 15 to 23 us with the buffer, where a posting that is
added and retired between two write-backs leaves nothing behind.

Retired postings live only in memory, in arrival order. A search needs those retired after its snapshot, which are the
last few. A restart loses them, so the checkpoint stores the highest retirement as the watermark.

## Forwarding against pulling only

The committing front server can forward its intent records (`--forward-intents`). Two clusters with 500,000 edges took
6,000 operations/s alternately, 15 s each. CPU per operation in us, and the median of a search that follows its write:

| | Index tier | Front tier | Storage tier | p50 ms |
| --- | --- | --- | --- | --- |
| Pull only | 45, 41, 49 | 461, 386, 386 | 405, 359, 337 | 6.0, 8.0, 12.1 |
| Forward and pull | 83, 57, 60 | 472, 428, 504 | 410, 379, 437 | 5.7, 7.1, 4.7 |

Forwarding cost more CPU in every pair. Its median was lower in every pair, but by less than the pull-only runs differ
from each other, and no mechanism suggests a gain: the search must pull anyway to learn the log end, and that pull
carries the records. It is off by default.

## Catch-up and rebuild

`bench/scripts/index-catch-up.sh`, with 2 front, 3 storage and 2 index nodes and 3,000 operations/s. In three runs no
request failed, no answer was wrong, and `index verify` was clean.

| Scenario | Result |
| --- | --- |
| 30 s pause, 53,000 records | Drained in 141, 249 and 138 ms. In the quietest run search p99 was 9.8 ms overall, and 4 to 21 ms per second during the pause |
| 4 million updates of random values, 8.1 million records | 14.4 s (buffer of 32,768, load average about 55), 12.5 s (131,072, about 35), 19.7 s (packed leaves, 60 to 70) |
| The same without traffic, resumed when about half of the machine was idle | 8.6, 8.9 and 9.5 s, at 5.6 to 6.1 us of process CPU per update |
| Empty disk, 1.39 million postings | Scan of 14.5 s with one partition at a time; 2.3 and 3.2 s with four |

So the goal of 10 s is met only with idle cores, and 420,000 to 470,000 updates/s misses the goal of 500,000. We have
no run with both traffic and an otherwise idle machine. Search p99 during catch-up followed that of traversals, which use
no index. The next limit is the one thread that inserts into RocksDB's memtable; writing ranges in parallel would give up
the atomic batch that ties postings to their checkpoint.

Wrong guesses:

- The microbenchmark blamed RocksDB, so we enlarged the buffer. A profile of the real node then showed the event loop as
  the limit, with 8 of its 11 s in `TreeMap` look-ups. Packed leaves cut that step by 40% in the microbenchmark.
- The first rebuild paused after each page for as long as the page had taken, network included, to yield to live
  traffic. Storage already reads pages on one background thread, so the pause only made it latency-bound.

## Rules that fail

A model of the protocol broke each of these rules. `IndexTraceTest` replays the executions. Removing the deferral, the
page check, the durable mark or the pending writes makes the corresponding test fail.

| Rejected rule | Execution | Our rule |
| --- | --- | --- |
| Skip every position already seen | A to B is pushed first, retired A is collected, then A is made live | Apply by position |
| Discard postings, then record the log end | An update between the two is applied and never retired | One step, one batch |
| Rebuild from any leader | A deposed leader's scan lacks a write that the replica has passed | A page must reach the replica's position |
| Collect during a rebuild | A delayed page restores a posting that the log retired | Records wait until the scan ends |
| No durable rebuilding mark | A restart serves half an index | `built` is in the checkpoint |
| Pull without the timestamp lease | A deposed leader confirms freshness | A pull is a read |
| A drop validates only what it found | A property added meanwhile keeps its posting | A drop validates all properties |
| One pending list for all pulls | A later pull replaces the list before its log end is applied | The two are installed together |

The simulator found two more in our code:

- **A wrong answer.** An index was dropped while a write was pending, so the partition emitted no record for it, and a
  replica with the older schema answered a search that was planned before the drop. A pull now carries the partition's
  schema version and makes a replica fresh only once it knows that schema.
- After both replicas rebuilt, a search at an earlier snapshot was retried for 1.5 s and failed. That refusal is
  permanent, so the request now restarts at a new snapshot.

## Searches

- **Exact meaning.** Gremlin compares mixed number types after rounding, so 16777217 equals 16777216f. Key ranges are
  widened only where rounding can decide, and verification applies the predicate. `ValueRangesTest` checks all pairs of
  boundary values.
- **Two conditions on one key.** `has('x', gt(5)).has('x', lt(3))` matches a vertex with the values 1 and 7, so ranges
  cannot simply be intersected. A vertex with several values has one extra marker posting, which such a search also reads.
- **Limits.** Shards are merged before verification, so an ordered limit of 50 reads 50 vertices. An unordered search
  drains one shard after another, and asks only the first when that has usually been enough: one message instead of one
  per shard. `IndexSearchTest` asserts both counts.

## Verifying under load

Storage scans by vertex and the index by value, and a scan outlasts the snapshot history. Filtering by version does not
help: a posting that changes between the two scans still differs. So both sides are brought to the same log position:
the replica takes a snapshot and records what it applies, then storage takes its snapshot, and the replica adds the
records up to that log end. Each side sums hashes into 1,024 buckets, and a second pass lists only differing buckets.
545,000 postings took 3 s, the command's start included.

## A dropped index and two timestamp rounds

Reads carry no schema version, so we suspected that a front server with an old schema could answer from the claims of a
dropped unique index. That guess was wrong: index ids are never reused, and storage refuses a claim of a dropped index.

The search for it found a narrower fault. A front server has two timestamp rounds in flight. If the later one answered
first and brought the drop, the earlier one gave a write the new schema with an old timestamp. That write skipped the
index and could commit below the snapshot of a search that still used it. A round now returns the highest confirmed
timestamp, which is the one that came with the installed map. It costs nothing per read.
