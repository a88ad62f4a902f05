# One cycle of syncs, acknowledgements and appends

## Problem

At 45,000 operations/s on one host, a storage node took 112 to 116 us per operation. Shares of its samples:

| Part | Share |
| --- | --- |
| Reads from memory | 21% |
| Sockets and polling | 20% |
| Applying entries, in which no method exceeds 1.5% | 13% |
| Loads and scans off the loop, with their hand-overs | 13% |
| Syncs, with their hand-overs and the restart record | 12% |
| Write-back | 5% |
| Prepares and decisions | 4% |

An entry also waited for three independent timers: that of the appends, that of the follower's sync, and the frame of the acknowledgement.

## Options

Unless stated, a figure is from one run on a host with a load average of 30 to 70.

| Option | Result |
| --- | --- |
| `O_DSYNC`, with or without `O_DIRECT` | Dropped. In three runs, a write of 3 KB took 125 to 203 us of CPU, against 114 to 130 with `fdatasync` |
| **Raft paces its own connection.** Acknowledgements leave when a sync completes, appends leave with them, and entries are cut only when due | With the next two rows and a change to the front server's pacing, 129 us instead of 145 on 30 machines at 150,000/s |
| **Followers without readers apply in runs** of 8 KiB or one tick | Preloading and followers' applying fell from 7.6% to 6.0% of the samples |
| **Full chunks of the intent log stay encoded** | Intent records are absent from a later profile of live allocations. Pauses were too noisy to compare |
| A period of twice the send interval | A wrong guess: that interval was 0.1 to 0.4 ms on one host, so the period never rose above 2 ms |
| **A period of 2 to 4 ms, by the log's growth** | A fixed 4 ms took 118 us against 123 before the cycle. Traversal p50 fell from 10.8 to 9.9 ms, and write p50 rose from 13.5 to 15.4 ms, so light load keeps 2 ms |
| **The period follows the growth of all logs of the node** | With two loops, each saw half of the growth and synced about every 2 ms at 45,000/s, where one loop took 4 ms. A sync costs about 280 us with its hand-overs and frames. The gain is an estimated 30 to 40 us per operation at that rate, and nothing at twice the rate. **It has no timing of its own** |
| A period of up to 6 ms | Dropped without a timing. At 100,000/s on a quiet host the p99 of writes was already 28 ms of the allowed 30 |
| One log writer for all loops | Not built. It would save an estimated 3% with three loops |

## Aligning the loops of a node

With two loops, a node syncs two logs on independent cycles. Several changes tried to share their fixed costs. **None was kept.**

On a busy host, the CPU time of one variant ranged from 87 to 127 us per operation with the host's load, so alternating slices showed nothing. Three storage nodes therefore ran three variants
at the same time, which rotated every second. A fit of the logarithm of each node's loop and disk CPU time separates the variant from the node and the slice. The errors are bootstrap standard errors over the slices.
The cluster had 1 million edges, 90% writes and the front cache. The load average was about 90, so **this method gives no latency**, and a quiet host has smaller batches.

| Change, against two loops on one thread | 11,000 operations/s, 102 slices | 5,000/s, 81 slices |
| --- | --- | --- |
| Two threads | +17.3% ± 0.6 | +19.5% ± 0.5 |
| All loops sync at the multiples of one period, from a common phase | +1.0% ± 0.6 | |
| And the syncs of one iteration complete together | +0.1% ± 0.5 | -0.4% ± 0.4 |
| The same on two threads | | +21.0% ± 0.4 |
| And one disk thread runs those syncs in turn | -1.7% ± 0.7 | -2.0% ± 0.4 |
| A leader holds small prepares until it replicates, and validates them in a row | +0.7% ± 1.0 | -0.5% ± 0.6, with the next row |
| A follower does not preload the rows of a prepare | -0.2% ± 0.5 | |
| [Key filters](key-filters.md), for comparison | -5.4% ± 0.6 | -4.0% ± 0.4 |

I expected aligned syncs to save a tenth, as the shared log of an earlier prototype did. In alternating slices they saved about 15% of the loop's wake-ups, but here no CPU time. Running them in turn gains under 1% of an operation,
but makes each commit wait for two syncs, and one slow sync delays the other log. The commit "Try aligned syncs and held prepares" has all variants but that one.

## Bulk loads

A load of 2 million edges into a new cluster took 1.6 to 1.9 times as long as with 0.1.0. Write-back now sorts by key header and keeps
RocksDB's insertion hint, and writing an edge skips a cache that holds none. With those and a change to admission control, three alternating pairs took
11.5, 10.1 and 8.4 s against 12.1, 8.4 and 7.4 s. None of the changes has a figure of its own.

In the last pair, the loops and write-back took about the same CPU time in both versions, and the compiler's threads 44 s against 30.
With `-XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9` the load took 7.1 s. Those options are not set, because their cost on a warm node is unknown.

## Pauses

Young pauses of storage nodes are still 13 to 18 ms on 30 machines. Of 19 samples of the collector there, 9 were page faults, probably from
promoting chunks of the change log into untouched memory. `-XX:+AlwaysPreTouch` would test that.

## Overlapping a write's timestamp

Not built. The p99 of writes and of traversals was 30.5 and 32.4 ms, and 31.4 and 35.8 ms, at 45,000/s, and 20.7 and 19.3 ms at 18,000/s, all before the
cycle and at a load average of at most 16. The limits are 30 and 20 ms, so traversals reach theirs first.
