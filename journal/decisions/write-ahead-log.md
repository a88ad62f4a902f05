# The write-ahead log

## Problem

A sync costs 75 to 120 us of CPU, and 2 to 3 ms instead of 0.5 ms on the test machines when it extends a file. A node has about
six Raft groups. One log per group multiplies the syncs; one log per node must drop old data although some groups are idle or
leaderless, and must tell a torn tail from corruption.

## Format

One frame per sync, with a CRC-32C over its payload and another over its header, the segment's sequence number and the frame's
offset. A frame is written only after the previous one is durable. So:

- an invalid frame with no valid header after it is a torn tail, and is dropped;
- an invalid frame with one after it is corruption, and the node stops;
- a recycled file needs no zeroing, because its old frames carry another sequence number.

Corruption of the very last frame looks like a torn tail. That is the same as a slightly old disk, which the restart rule of
[raft-core.md](raft-core.md) covers. Entries have their own checksum, since they are read again without their frame.

Segments start at 256 KiB and double to 16 MiB: 120 nodes with two full-size segments each would hold 3.75 GiB while idle.

## Dropping segments

| Option | Problem |
| --- | --- |
| Drop only the oldest segment | A leaderless group cannot apply its last entries, so it pins everything after them |
| Copy such entries forward | More I/O, and a second way for an entry to get its position |
| **Drop any segment without live entries** | Replay meets gaps |

The first frame of each segment holds every group's term, vote and log bounds, and lists the earlier segments that are still
needed with their lengths. That also detects a missing or shortened file.

The first replay treated a gap in a group's indexes as "everything before was compacted" and started over. The property test
failed within its first seeds: a dropped segment can also hold entries that were *overwritten* later, and then the entries
before the gap are live. Replay now reads each group's base from the newest segment first, and skips an entry that does not
continue the log.

Above 192 MiB the state machines are asked to checkpoint. A leader keeps up to 1 GiB for a follower that lags, since a snapshot
costs far more than the log.

## Sync interval

Syncs, and rounds of appends to followers, each pass a token bucket with a burst of 8: no delay at a low rate, a minimum
distance at a high one. `ReplicationBenchmark`, 3 hosts in one JVM, 12 groups, 45,000 proposals/s of 200 bytes. One run each, with
a load average of about 20 on 32 cores, so differences of 10% are noise.

| Sync interval | Append interval | Cores | Syncs/s, all nodes | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| none | none | 2.04 | 2,755 | 2.2 | 8.6 |
| 1 ms | none | 1.84 | 1,807 | 3.3 | 12.9 |
| **1 ms** | **1 ms** | 1.82 | 2,603 | 2.3 | 7.4 |
| 2 ms | 2 ms | 1.41 | 1,491 | 3.3 | 10.0 |

I expected a larger gain at 1 ms. On this busy disk a sync already took about a millisecond, so group commit alone gave nearly
that spacing; the bucket matters on a faster disk. 2 ms saves a fifth of the CPU for one more millisecond per commit. Readers of
a key wait for its pending write, so I chose the shorter interval. The profile has no hot spot in Java: `fdatasync` is
12%, socket calls 15%, checksums 1%.

On a whole cluster I reversed that, and the interval is 2 ms.
2 million edges at 60,000/s, in three alternating runs of 30 s on 32 cores:

| Interval | Operations/s per core | p50 of writes, ms | p99 of traversals, ms |
| --- | --- | --- | --- |
| 1 ms | 4,905, 4,932, 4,959 | 11.6, 9.3, 9.2 | 76 (with stolen time), 20, 19 |
| 2 ms | 5,312, 5,258, 5,130 | 9.8, 9.8, 10.0 | 21, 14, 15 |

I had expected a worse tail, since pending writes last longer.

Reads go through the page cache on the event loop; a frame's write and sync run on another thread. Asynchronous reads were designed and
dropped: they serve only followers that lag, are limited to about 2 MiB or one entry each, and would race with truncation and
recycling.
