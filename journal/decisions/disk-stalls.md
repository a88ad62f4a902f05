# Slow log syncs beside other disk work

## Problem

On an idle host near its capacity, the worst latency spikes coincided with log syncs of 17 to 76 ms. A sync usually takes under 1 ms. The replicas of a partition grow at the same rate, so their logs and write buffers
fill at about the same time, and a majority does not hide the delay.

## Experiment

One process overwrote 4 KB and called `fdatasync` every 2 ms, while six others imitated one kind of disk work. The disk was a virtio device with ext4 and `discard`. Other work shared it, which explains single outliers.

| Beside the syncs | Duration, ms | Sync p50; p90, ms | Longest sync of each repetition, ms |
| --- | --- | --- | --- |
| Nothing | 400 | 0.3; 1.4 | 5, 5, 4, 7, 7 |
| Preallocating 16 MiB each, with a sync every 4 MiB | 78 | 3.8; 14.4 | 14, 14, 13, 16, 13 |
| **With a sync every 256 KiB** | 118 | 0.6; 1.4 | 2, 3, 3, 4, 2 |
| And pauses of three times each sync | 414 | 0.5; 3.4 | 11, 6, 6, 19, 9 |
| Writing 24 MiB each, as a flush does, with write-out every 1 MiB | 231 | 0.7; 2.7 | 6, 5, 5, 6, 12 |
| Deleting those files | 87 | 0.3; 2.8 | 15 to 31, in 20 repetitions |

I expected flushes to be the cause. They are the mildest of the three, so they got no rate limit.

## Changes

| Change | Gain |
| --- | --- |
| Preallocation syncs every 256 KiB | See above. It applies until a log has reached its retained size and recycles its files, which is the whole of a short benchmark |
| RocksDB deletes obsolete table files at 128 MiB/s, by truncating 4 MiB at a time | The next table |
| `avoid_unnecessary_blocking_io` | Not timed. A loop that closed the last iterator of a version would free its write buffers and delete its files |

The same probe ran for 3.5 s while RocksDB deleted the 384 MiB that a compaction had replaced, in four alternating pairs:

| | Time in syncs above 5 ms, ms | Longest sync, ms |
| --- | --- | --- |
| At once | 87, 93, 129, 154 | 15, 14, 34, 14 |
| **In chunks** | 45, 39, 37, 113 | 12, 9, 7, 27 |

The space of those files is free some seconds later. Above half of the store's size they are deleted at once, as before. A file with a second hard link is never truncated.

## Five minutes of traffic

One run with these changes: 1 front, 3 storage and 1 index node on 7 reserved cores, with the front cache, 13 million edges and storage heaps of about 1.3 GB. It sent 14,000 operations/s with 40% writes for 326 s, and no request failed.
It had three rounds of flushes and one compaction. Its answers were not checked; those of a shorter run afterwards were, and `graph verify` was clean. There is no such run without the changes.

| p99, ms | Reads | Writes |
| --- | --- | --- |
| The whole run | 6.4 | 13.0 |
| During a flush on any node and for 0.3 s after it, which was 3% of the requests | 8.2 | 20.5 |

Syncs above 17 ms, and up to 68 ms, still occurred in eight seconds. One was during a flush, and none during the compaction. The longest hit all three nodes at the same instant, and other work shared the disk, so **their cause is unknown.**
Young pauses of storage nodes averaged 3.3 ms.

## Not built

| Option | Reason |
| --- | --- |
| Deleting log segments in chunks | A busy log recycles them |
| Different segment and write buffer sizes per node | The stalls are now short even when they coincide |
