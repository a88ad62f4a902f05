# The miss path

## Problem

Release 0.1.0 loaded misses on the 3 to 8 threads that also wrote state back, one key after another, once per reader and
without a bound. With 1 ms per read a node managed 6,000 misses a second. Long lists, scans, claim expiry, lagging index pulls and
the rows of commits were read on the event loop, and so were seeks over tombstones. Each write logged two copies of its row.

All times below are from a shared 32-core host with a load average of 45 to 170. Counts repeat; times are rough.

## No reads on the loop

A read tries memory first. What it lacks is loaded by a shared load, which holds its value until the readers release it and
takes the writes that arrive meanwhile. A range is scanned on another thread from a RocksDB snapshot and a copy of the change
log's chain heads, so the loop copies no record. A log entry loads its keys before Raft applies it.

Removing an ordered edge had to seek for parallel edges to decide about its look-up key. Loading that range first would have
needed a fourth kind of cache entry. Instead, write-back now derives look-up keys, and readers derive those of unwritten edges.

Apply keeps a blocking fallback, since it can neither wait nor fail when a key is evicted after its check.

**Failure.** The test of a pending edge against a read's limit had loaded the head on the loop. Without that, a cold read waited
for a write past its limit. A blocked read now loads the head first.

## Task size

One loop, 128 threads, 1 ms of sleep per key, reads of 5 uncached rows, 4 s per run.

| Offered keys/s | One key per task | Tasks that grow with the busy threads |
| --- | --- | --- |
| 50,000, three runs | 23,000; 22,600; 33,300 | 37,500; 40,100; 44,700 |
| 100,000 | 40,000 | 58,900 |
| 200,000 | 36,600 | 52,800 |
| CPU per key at 100,000 | 79 us | 33 us |

The rest was refused. I had expected the thread count to be the limit, but it was the CPU of handing over tasks. The loop also
waited for a core two to four times as long as it ran, so 50,000/s without refusals remains to be shown on an idle machine.

## Admission

Miss percentage of `ReadCache` alone for 300,000 keys under Zipf 0.9, in the sixth million of requests.

| Policy | 1/3 cached | 1/10 cached |
| --- | --- | --- |
| Admit everything | 23.6 | 41.2 |
| Byte counters, second miss | 20.7 | 36.1 |
| Byte counters, third miss | 19.0 | 32.7 |
| The same, aged four times more slowly | 22.4 | 39.5 |
| **2-bit counters in half the memory, third miss** | 18.7 | 32.1 |
| The most frequent keys, with no overhead | 14.2 | 28.1 |

Caffeine has this policy, but an object per entry; it was not measured. My first version promoted a probation entry only when
that ring turned. Without further misses it never turned, and a later scan evicted 10% of the hot keys. A read that hits
the probation ring now counts as a use. The table predates that change.

Three look-ups for three labels would have slowed the cached case, so a head keeps short unsorted lists inline, and only
sorted and long lists have entries of their own. In a cluster with 10 million edges and a cache of 72 MiB per node, both changes
together took the misses per operation from 5.1 to 4.2, 40 s after a start. The model had predicted half in the steady state.

## Table format

CPU us per key on one thread, 5 million edges, 48 MiB of block cache; the last two of three rounds.

| Format | Row | Incoming head | Outgoing head | Bytes per edge |
| --- | --- | --- | --- | --- |
| Zstandard, 8 KiB, metadata outside the budget | 5.8, 5.5 | 19.4, 22.8 | 32.5, 26.8 | 49 |
| LZ4, 4 KiB | 6.4, 8.9 | 13.7, 13.3 | 23.3, 26.4 | 62 |
| The same with charged partitions of 4 KiB | 8.3, 9.3 | 18.7, 14.5 | 21.3, 22.1 | 62 |
| The same with partitions of 32 KiB | 7.8, 7.3 | 12.5, 12.9 | 24.9, 18.5 | 62 |

Partitions have 16 KiB, between the two, because a partition is what a miss reads once the metadata exceeds the budget.
**In a cluster, a miss did not get cheaper:** about 34 us against about 30 for 0.1.0 beside it, with both overloaded by the host.
Decompression fell to 2% of the profile, but filter and index partitions take about a quarter, and tasks have few keys at low rates.

**Failure.** With the LRU block cache, files in the old format cost 200 us per miss. Their whole filters exceeded a cache shard
and were read again each time. The clock cache has shards of at least 32 MiB.

## Tombstones

RocksDB can convert runs of tombstones to range deletions during reads, but that feature is recent and writes deletions on the read
path. Its scan-triggered flush and deletion-triggered compaction suffice: dropping 1 million edges in 100 batches took 150 to 1,200 ms
per batch, falling, and `limit(1)` then took 0.08 s instead of 3.25 s.

## Write-back

`RocksDB.write` was 7% of a storage node's CPU on 30 machines, nearly all of it skip list searches. Sorted batches of 1,000 random keys
cost 2.51, 2.56 and 2.53 us per key, and batches of 5,000 cost 1.72, 1.56 and 1.58, in alternating runs. Changes therefore wait
1 s instead of 200 ms. Applying to the graph is about 4.5% of the node's CPU, with no frame above a tenth of that.

## Many keys on one vertex

I looked for the quadratic cost of 30,000 keys in storage, where it was not. The general path copied the vertex's property map for
each write, and scanned a set for each new member.
