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

The rate at which a reader catches up was not measured on a quiet host. A first series found [a crash](../bugs/storage/node-fails-with-change-feed-under-load.md) instead of a figure.
