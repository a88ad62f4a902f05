# The lanes' timers at 180 partitions

On 120 four-core machines the front servers were the limit, and timers took 21% of their lanes at 400,000 requests/s and 15% at
590,000. Both profiles are from a retry storm, so they overstate the cost of timeouts in a healthy cluster.

| Work | Share of the lanes in the two profiles | Change | Before | After |
| --- | --- | --- | --- | --- |
| `PendingCalls.sweep` loaded every pending call twice | 10.2%, 4.7% | `SlotDeadlines` has a lower bound per 64 slots | 186-224 µs at 30,000 calls; 3.1-4.1 µs at 1,000 | 2.0-3.1 µs; 0.7-0.9 µs |
| `hasLeaderlessPartition` visited 540 replicas every 10 ms | 1.5%, 1.9% | Only routes with a failure or an unanswered probe | 6.3-7.0 µs | 36-47 ns |
| `chooseReadReplica` ranked the replicas before the leader | 1.8%, 1.7% | The last choice is tried first | 19-21 ns | 4.9-5.5 ns |
| `ClusterMap.findShard` scanned the shards | 0.9% in the first | An index from the consecutive ids | 17-20 ns at 60 shards | 1.7-2.1 ns |

The times are the ranges of three alternating runs of a microbenchmark on a busy host, with warm processor caches, healthy routes
and no expiring call. Adding and removing a call took 34-42 ns before and 36-48 ns after, at 30,000 calls.
**The gain in a cluster is untimed.** The shares are upper bounds, especially for `chooseReadReplica`: its cost there is probably cache
misses, and those on the route and the leader remain.

Not done:

- A heap of deadlines would cost a logarithmic update for every call, although nearly all calls end before their timeout.
- `ReadBatcher.tick` (1.1%, 2.1%) and `PartitionRouter.tick` (0.6%, 1.1%) still visit every partition. Lists of the busy ones would
  save little while every partition gets reads in every tick.
- `RequestSummary.summarizeGraphBinary` (about 1% in the second profile) runs only for refusals.
