# The cost of the change feed

Commit 36b361ae on 32 cores of an AMD EPYC, with at most 0.02% stolen in the measured trials. Two half-size clusters ran at the same time on 16 cores each, one with the feed and one without, and
exchanged cores between runs. Each node has the rate that it has at 45,000/s on the usual cluster, with half the peers. A run is 20 s of warm-up, 50 s unmeasured and 200 s measured.

```sh
bin/stratagraph bench capacity --front 2 --storage 3 --index 2 --edges 1000000 --server-cores 0-11 --generator-cores 12-15 \
  --cluster-option=--schema=feed.yaml --cluster-option=--memory-mib=38000 --cluster-option=--partitions=6 \
  --rates 22500 --start-rate 12000 --warm-up 20 --duration 200 --max-stolen-percent 100    # feed.yaml: change_feed: {retention: 1h}
```

| Off / on | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Operations/s per core | 5,117 / 5,034 | 4,767 / 4,677 | 5,044 / 4,968 |
| More CPU | 1.6% | 1.9% | 1.5% |
| Storage, us per operation | 104.6 / 106.8 | 114.8 / 118.0 | 107.2 / 110.1 |
| Traversal p99, ms | 23 / 27 | 43 / **96** | 44 / 34 |
| Failed requests | 0 / 0 | 0 / **4,269** | 0 / 0 |
| Disk of the storage nodes, MiB | 1,212 / 1,693 | 1,246 / 1,785 | 1,212 / 1,515 |

No run was within the latency limits, with or without the feed: this rate is at the capacity. In run 2 both clusters were slower, and the one with the feed refused requests in its last 50 s.
CPU at a fixed rate hides some of a loop's cost, so the loss of capacity may be higher; it was not searched. Nothing was trimmed, and the log stayed far below its steady size.

One `changes tail` followed the feed during the unmeasured 50 s only:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| From `commit_time` to the reader, p50 and p99, ms | 42; 71 | 42; 77 | 39; 67 |
| More CPU than without a feed, in that trial | 2.2% | 5.6% | 3.6% |

A first series found [a crash](../bugs/storage/node-fails-with-change-feed-under-load.md) instead of a figure.

## One reader, and its catch-up

Commit dc288bbd, in which a reader [no longer ends the lag](../decisions/stable-timestamps.md#costs) of the stable timestamp. One front server, 3 storage and 2 index nodes had 5 reserved cores of a busy host, and the
generator and the reader 2. The traffic was 12,000 operations/s, in trials of 20 s; its p99 was 100 to 190 ms in every trial, also without the feed.

```sh
SERVER_CORES=0-4 CLIENT_CORES=5-6 EDGES=1000000 DURATION=20 SHAPE='--front 1 --storage 3 --index 2 --memory-mib 8000 --node-option=--lanes=2' \
  bench/scripts/change-feed.sh /tmp/feed reader 12000
```

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Server cores with the feed: no reader / one reader. One trial without the feed had 3.55 | 3.55 / 3.52 | 3.75 / 3.58 | 3.62 / 3.61 |
| From `commit_time` to the reader, p50 and p99, ms | 79; 175 | 77; 202 | 64; 125 |
| `changes tail --until-current` over 411,872 transactions, with the JVM's start, per second | 62,400 | 60,000 | 64,000 |

The reader's cost is below the noise of about 5% here, and the capacity was not searched. Beside the traffic, one catch-up reached 41,600 transactions/s.

**The goal of 150,000 transactions/s is missed.** The stages of a page run in turn. On overloaded cores, a plain HTTP client reached 57,000 to 88,000/s once the nodes were warm, with this CPU time per transaction of 420 bytes of JSON:

| Stage | us |
| --- | --- |
| The scans of the storage loops, which run in parallel | 1.7 |
| Decoding and merging on the lane | 1.4 |
| Decoding the mutations, on one background thread | 1.1 |
| Writing JSON, on that thread | 2.5 |

The goal allows 6.7 us, including the network, the collector and the client. Formatting a page on several threads and fetching the next page meanwhile should reach it, was the guess.

## The capacity with one reader

`bench/scripts/change-feed.sh DIRECTORY capacity` with `08ceaf2e`, on an otherwise idle machine with 32 cores and at most 0.3% stolen. The search without the feed came first in each pair.

| Without / with the feed and one reader | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Operations/s | 75,060 / 72,883 | 73,327 / 76,765 | 75,348 / 83,500 |
| Per core | 4,316 / 4,150 | 4,086 / 4,198 | 4,125 / 4,497 |
| From `commit_time` to the reader, p50 and p99, ms | 51; 106 | 52; 110 | 53; 101 |

The worst pair loses 2.9%, against a goal of at most 5%. The feed cannot add 11%, so the searches vary by more than that goal, and the series only shows that no cost is visible.
In a separate 20 s at 50,000/s, whose traffic was outside the limits also without the feed, the reader's p99 was 237 ms.

## Formatting on four threads

`a1f4473d` formats a page in up to four slices at once, and `changes tail` prints a page while it requests the next. The two changes were not timed separately.
Each row is three consecutive catch-ups of about 700,000 transactions on one idle cluster, with the JVM's start. The rows ran on different machines, the second on a faster one, so their ratio overstates the gain.

| Build | Transactions/s |
| --- | --- |
| `c55f303c`, before | 103,150; 102,892; 97,565 |
| `cfdcc125`, after | 125,322; 132,552; 128,968 |

**The goal of 150,000 is still missed.** Beside 50,000 operations/s, the first build read 561,000 transactions at 66,000/s; the second has no comparable figure.
On a busy host, two catch-ups of one cluster with three storage nodes reached 155,000 and 165,000/s, and three of another on 7 cores 96,000 to 105,000. The command took 1.5 s there without any transaction.
Per transaction, the lane used 1.1 us, the storage loops 1.1 together, and formatting 2.4. A front server still fetches a page only once it is requested.
