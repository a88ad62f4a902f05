# From 12 to 120 machines, and what would limit 1,000

## Problem

Selvaro's load is 590,000 operations/s on 40 front, 60 storage and 20 index machines, with p99 within 50 ms. An earlier
rehearsal on 12 machines had a p99 of 1.4 s at 20,000/s and collapsed at 30,000/s with half the CPU idle. That build had the
pacing bug of [flush-delay.md](../decisions/flush-delay.md); the same shape now holds 45,000/s.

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

## The second series

After the work on the read path, the sync interval and the index, on other machines of the same kind, with a round trip of 3 ms.
12 and 30 machines ran `dd04bf3`, and 120 ran `4c53e4b` with the change of `203022f`. None has the G1 options of `b5a716e`.

| Machines | Offered | Completed | Traversal p50, p99 in ms | Per core |
| --- | --- | --- | --- | --- |
| 12, two front servers with twice the load of the others | 8,000 | all | 28, 64 | 1,547 |
| | 15,000 | all | 31, 69 | 1,968 |
| | 30,000 | all | 32, 70 | 4,083 |
| | 45,000 | all | 51, 140 | 5,466 |
| | 55,000 | 54,766 | 64, 145 | 6,123 |
| | 65,000 | 62,560 | 70, refusals | 6,407 |
| 12, evenly loaded | 3,000 | all | 17, 37 | 684 |
| | 5,000 | all | 20, 39 | 1,094 |
| | 55,000 | all | 60, 178 | 6,055 |
| | 65,000 | 58,129 | 102, refusals | 5,400 |
| 30 | 5,000 | all | 21, 53 | 477 |
| | 40,000 | all | 35, 76 | 2,504 |
| | 100,000 | all | 50, 225 | 4,287 |
| | 125,000 | all | 59, 153 | 5,293 |
| | 150,000 | 140,323 | 98, refusals | 5,370 |
| 120 | 100,000, cold | 27,218 | refusals | |
| | 250,000 | 90,157 | refusals | 1,476 |
| | 130,000, with a profiler started on the busiest node | 91,243 | 105, refusals | 1,718 |
| | 170,000 | 75,346 | refusals | 1,444 |
| | 110,000 for 350 s, with faults after 270 s | 87,181 | 96, refusals | 1,634 |

At the ceiling of 12 and 30 machines, the front lanes were 80 to 95% busy and the busiest storage loops 75 to 85%.

**A failover is as slow as a cold cache.** At 75,000/s on 30 machines, both partitions of a killed storage node had a new leader
after 0.17 s, yet every request of two whole seconds was refused. Both had gone to one node, whose four background threads then
served cache misses: a follower warms vertex rows, but no edges. A new cluster now alternates the order of the followers, so two nodes
share that work. On 120 machines the two partitions did go to two nodes, and refusals still lasted 4 s, though in only one second
for nearly all requests. Size and rate differ, so the change's own gain is not measured. Warming edges on followers would need three
times the cache, and was not built.

**120 machines were worse than in the first series, and I do not know why.** I expected the hottest storage loop to be the limit, and
gave every storage node `--io-threads 1` without a run of that option at a smaller size. That was a mistake: the option, the machines
and the code all differ from the first series, and the machines were available for one cluster only. What was observed:

- At 110,000/s there were 9 episodes of refusals in 270 s without a fault. In the seconds without a failure, the median p99 was 168 ms.
- One storage node had 287,000 blocked reads and 17,000 recoveries after the short steps. The next had 66,000 and 2,000. It
  lost a leadership four times, and no other running node did.
- Its loop averaged 44% and peaked at 71% over 5 s, against a median of 24%. It had almost no stolen time during the first seven episodes,
  but other machines lost up to 37%. The tunnel process took 42 to 48% of a core, and the front lanes 46%.
- In 65 samples of that loop, 15 were in `KeyLocks.findFrom`. Counts by kind do not spare a read that shares a kind with the pending
  writes but not a property or an edge label, so it visits all of them.

The hypothesis is a feedback loop: any stalled participant leaves writes pending on the hot vertex, each read then costs more, and
the leader falls behind. The next steps are a run without I/O threads, and counts by property key and edge label in `KeyLocks`.

The load took 308 s instead of 163 s. The loader was collecting garbage on nearly three of its four cores, with a tenth of 16 GiB as its heap.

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

## Thirty machines after the hot vertex's feedback was removed

Commit `6b3d21b7` on 10 front, 15 storage and 5 index machines, with 30 million edges and three client retries. Single runs of 12 to 32 s. One storage machine lost two cores to its host, and the
cluster moved its leaderships away during the load.

| Offered per second | Completed | Per core | Traversal p50, p99 in ms |
| --- | --- | --- | --- |
| 147,500 | All | 4,216, from 3,412 | 69, 184 |
| 185,000 | 184,787; failures only in the first 4 s | 5,009 | 88; under 420 after those |
| 280,000 | 222,463, from 148,994 of 260,000. No election | 5,087 | 1,647, failures |
| 110,000 with `--hot-key-percent 9`, which gives the hottest keys about their rate on 120 machines | All | 3,183 | 56, 132 |
| 110,000, with 60 ms of delay on one storage node | All | 3,415 | p99 was about 240 ms for 7 s, and 100 after |

A storage machine's loops took 0.87 cores at 75,000/s and 1.18 at 185,000/s, so most of their cost is fixed, and they waited for a core about as long as they ran.

## Five minutes on 120 machines

Commit `e5ac2ea3`, one run, with 200 million edges and three client retries. The median machine lost 0.5 to 0.8 cores to its host, and the worst 2.5. None was replaced.

| Offered per second | Result |
| --- | --- |
| 300,000, for 20 s after the load | 297,949 completed; failures only in the first 8 s |
| 590,000, for 300 s | **396,505 completed**, at 2,382 per core and 56 keys per operation. About 490,000 after 20 s, and 340,000 at the end. No wrong answer |
| 450,000, with four faults | No result: the generators had not finished when the step timed out. `index verify` had none either |

The hot partition no longer collapsed. The busiest storage node's loops used 1.3 of their 3 cores, and it sent 1.45 times the median's bytes. Three other things limited the run:

1. **The front servers' collector took 0.7 cores**, and 0.2 at 300,000/s. On the 30 machines above, it took 0.08 under overload. Between the two runs, a pause goal of 10 ms had been added for
   [heavy queries](../decisions/isolation.md). We infer that thousands of ordinary requests in progress also take longer than that to copy, so the young generation shrank to its 64 MiB and all of them
   were promoted. There is no collector log of the run. The goal was removed, and **the run was not repeated**. I should have rehearsed that build on 30 machines.
2. The generators used 3.6 of their 4 cores, so their latencies say little. Retries of 900,000 refusals a second need more than ten of them.
3. Leadership left a slow node 27 times under load, mostly for round trips of over 50 ms.

The next run needs a rehearsal of the same commit, 20 generators, a short step that can end it early, and the faults before the long step.
