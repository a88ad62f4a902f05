# From 12 to 120 machines, and what would limit 1,000

## Problem

Selvaro's load is 590,000 operations/s on 40 front, 60 storage and 20 index machines, with p99 within 50 ms. An earlier
rehearsal on 12 machines had a p99 of 1.4 s at 20,000/s and collapsed at 30,000/s with half the CPU idle. That build had the
pacing bug of [flush-delay.md](flush-delay.md); the same shape now holds 45,000/s.

The machines are virtual, with 4 AMD EPYC cores, 16 GiB and up to 25% of their time stolen. Their network is a tunnel in
user space: 2 ms for an idle round trip, and 1.0 to 1.3 of each machine's cores under load, about 40 us per packet. The
figures per core count only our processes. Every row is one run of 10 to 25 s, unless it says otherwise.

## Runs

| Machines, edges | Lanes, flush delay | Offered | Completed | Traversal p50, p99 in ms | Per core |
| --- | --- | --- | --- | --- | --- |
| 12, 20 million | 1, 1 ms | 5,000 | all | 19, 41 | 928 |
| | | 12,000 | all | 22, 55 | 1,665 |
| | | 30,000 | all | 29, 66 | 3,547 |
| | | 45,000 | all | 43, 117 | 4,780 |
| 30, 50 million | 2, 1.5 ms | 40,000 | all | 53, 118 | 1,991 |
| | 2, 4 ms | 8,000 | all | 32, 63 | 627 |
| | | 90,000 | all | 94, 324 | 3,690 |
| | | 140,000 | 126,517 | 610, timeouts | 4,338 |
| | 1, 1 ms | 10,000 | all | 29, 76 | 755 |
| | | 50,000 | all | 56, 166 | 2,334 |
| | | 105,000 | all | 85, 623 | 4,153 |
| 120, 200 million | 1, 3 ms | 80,000, cold | 73,812 | 133, timeouts | |
| | | 250,000 | 34,151 | timeouts | |
| | | 400,000 | 51,884 | timeouts | |
| | | 130,000 | all | 83, 164 | 2,106 |
| | | 200,000 | all | 93, 186 | 2,682 |
| | | 280,000 | 62,973 | timeouts | |
| | | 200,000 for 5 minutes | all | 98, 209 | 2,700 |

In the first four rows of 30 machines each generator thread had a connection to every front server, which made nearly
every request a packet. Later, each generator used four of them.

## What limits it

**Latency is packets.** A traversal makes four or five dependent round trips, each to nearly all storage nodes, and waits
for the slowest. A lane sends a packet per storage node and tick, so the tunnel's cost fixes the tick: 3 ms for 60
nodes. No rate on 30 or 120 machines had a p99 within 50 ms. We expect a real network to do better, and have not shown it.

**Throughput is one storage loop.** I first took the collapse on 120 machines for a slow machine. But one node had 31,212
transaction recoveries where the others had 1,100 to 2,500, and no more stolen time. It led a partition with hot keys: at
130,000/s it served 78,000 reads a second, its loop was 57% busy against 70% at 200,000/s, and at 280,000/s it was
saturated while the cluster's storage processes used 25 of their 240 cores. Moving leaders cannot split a partition.

**That overload was not graceful.** Front servers refuse early when they are the bottleneck. A saturated storage loop refuses
nothing: reads time out after 400 ms, each read of a batch is sent again alone, and the node serves all copies. Pending
writes pile up on the hot keys, and 3.5 million reads blocked on that node. Completed operations fell to a quarter of the
peak, and recovered when the load ended. No answer was wrong.

Killing a storage node at 200,000/s tipped the cluster into that state, and 95 s later it had not left it. The fixed
admission limit was the cause: 40 lanes of 1,024 requests can all queue at one node, which then serves fewer reads than
it did before.

| Option | Outcome |
| --- | --- |
| A lower fixed limit | Not built. A healthy lane had 500 requests in progress on this network |
| Storage refuses reads that have queued too long | Not built. The queue is in the sockets, where the node cannot see a request's age |
| While a lane refuses requests, its limit falls by a quarter every 150 ms in which a batch of reads took over 100 ms, and otherwise rises by a quarter | Chosen |

| 120 machines | Fixed limit | Adaptive limit |
| --- | --- | --- |
| 280,000/s offered | 62,973 completed | 255,357 completed; all of them in the last 6 of 20 seconds |
| A storage node killed | At 200,000/s, no recovery in 95 s | At 150,000/s, timeouts or refusals for 6 s |

The rates of the second row differ, so it does not isolate the change. In the run at 150,000/s, the killed front server
doubled p99 for one second, and the index node that was paused for 30 s changed nothing. No answer was wrong.

Not tried: `--io-threads 1` at this size, which halved a loop's load in [storage-loop.md](storage-loop.md).

## A cluster of 1,000 nodes

These are inferences from the runs above, in the order in which we expect to meet them.

1. Hot partitions. The hottest key's share of the traffic does not fall with more nodes. It needs reads from followers, or
   a cache of hot adjacency on front servers that is validated at the snapshot.
2. Fan-out. With 330 front and 500 storage nodes there are 165,000 pairs, and nearly every key travels in its own packet.
   On 240 local processes at a low rate, where nothing is batched, an operation costs 7.6 ms of CPU against 0.2 ms.
   Placing a vertex with its neighbors, or relaying by rack, would restore batches.
3. Stragglers. A request waits for the slowest of some 25 nodes per hop, and reads are not hedged.
4. Timestamps. Each lane asks five metadata replicas once per tick, so their packet rate grows with the lanes. One relay
   per group of front servers would bound it.
5. The cluster map is sent whole on each change, and the loader's batches must grow with the partition count.
