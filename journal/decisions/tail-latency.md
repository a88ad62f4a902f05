# The tail on one host

## Problem

At 45,000 to 65,000 operations/s on 20 million edges the median was 9 to 20 ms and p99 anywhere from 21 to 190 ms,
from one run to the next. A traversal visits most of the six storage loops, so a stall of any one delays nearly all
requests: for a p99 of 20 ms, all stalls together may take about 1% of the time.

A temporary thread sampled each loop's stack whenever an iteration had lasted 5 ms. All figures are single runs.

| Where the loop stood | Cause | Action |
| --- | --- | --- |
| In `send` or `unpark`: 26% of the storage samples and 41% of the front's | The kernel runs the woken thread on the waker's core, although others are idle | None in the product; see below |
| In allocations, on index nodes | First touches of a 1.7 GiB young generation. A page fault of this virtual machine also faults in its host | A fixed young generation, and a heap that never shrinks |
| Removing old transaction outcomes, 5 to 10 ms once a second | All replicas of a node in one timer task | One task per replica |
| Young collections of 15 to 55 ms on storage | Objects that live for seconds were copied up to 15 times | `MaxTenuringThreshold=2`: 4 to 8 ms |
| Allocating a cache segment | Page faults | The next segment is allocated on a background thread; see below |

## Allocating the cache

My first version allocated all remaining segments in the background once one was full. On three fresh machines, the first
cluster then refused 1.8 to 4.5% of its requests with no fault, and later clusters none. I infer that six nodes were
touching 15 GB for the first time during traffic, and that clearing an array delays the collector's safepoint. Now only the
next segment is allocated. 2 million edges at 35,000/s, alternating on a fresh machine, with the new version first:

| | Per core | p99 of traversals, ms | Failed |
| --- | --- | --- | --- |
| One segment ahead | 3,824, 3,732, 3,909 | 33, 17, 33 | 0, 0, 0 |
| All at once | 3,326, 3,532, 3,781 | timeouts, 48, 27 | 46,555, 0, 0 |

The runs on 200 million edges are from before this change; their caches were full before they began. Their stalls of 30 to
200 ms are not safepoints, which were logged. A probe of `fdatasync` and of scheduling saw none in a period with stalls.
Next I would look at the log's `pwrite`, which runs on the loop, and at the host reclaiming cold memory.

## Collectors

| Collector | 15,000/s: p99 of traversals, cores | 45,000/s: median, p99 | 65,000/s: median, p99 |
| --- | --- | --- | --- |
| G1 | 19 ms, 10.7 | 12 ms, one stall of a second | 18 ms, 159 ms |
| Parallel | 13 ms, 10.5 | 8 ms, 48 ms | 23 ms, 115 ms |
| ZGC | 358 ms, 10.8 | | |

ZGC's heap is shared memory in small pages, whose first touches are slowest of all here. Parallel has shorter young
pauses on a front server, 2.5 ms against 5, but the differences in the table are within the noise between runs, and its
full collection stops a storage node. G1 stays.

The loader ran under ZGC too, with half the host's memory as its limit. It touched 56 GiB and spent 580 s in the kernel
for one load. With the parallel collector and a small heap that is 33 s.

## Lanes

I assumed that more lanes could only help. But each loop has a fixed cost per iteration, about 25 socket calls, and each
lane adds two to every storage loop. At 45,000/s:

| Lanes per front server | Front cores | Storage cores | Operations/s per core |
| --- | --- | --- | --- |
| 2 | 5.3 to 6.0 | 6.4 to 6.8 | 3,075 to 3,444 |
| 1 | 3.4 | 6.2 | 4,139 |

One lane saturated near 65,000/s on four front servers, and the launcher gives a lane per two cores of a node's share.

## Pinning

With each storage loop and lane alone on a core (`taskset` per thread, two lanes), 60,000/s had a median of 11 ms and a
p99 of 32 ms where the same build had 55 and 264 unpinned, both beside other work. On a quiet host at 65,000/s it was
9 to 11 ms against 18 to 23, and p99 35 to 117 ms against 115 to 159.

It is not built in. Threads that a loop starts inherit its core, virtual thread carriers among them, and two local
clusters would claim the same cores. Nodes on machines of their own do not compete in this way.

Unix domain sockets between local nodes would save perhaps a tenth of the CPU, but only on the one-host stand-in.

## Stolen time

The stalls that no safepoint explained were mostly not ours. Beside nodes without traffic, 12 spinning processes lost 4 cores to the
host, and 24 processes that alternate 300 us of work with 200 us of sleep lost 10. Fifteen minutes later the same tests lost
0.05 and 0.7. Runs of nearly the same build on 8 million edges, each 12 s, with two lanes:

| Cores stolen | Offered per second | p50 and p99 of traversals, ms |
| --- | --- | --- |
| 9.9 | 75,000 | 68, 213 |
| 0.01 | 80,000 | 8, 18 |

The second also has the generator and the front server's decoder of the next section and of
[search-and-request-costs.md](search-and-request-costs.md). A latency figure means little without the stolen time beside it.

## The generator

Its sending threads were 55 to 86% busy, half of that checking answers, and a check of up to 0.3 ms delayed every request
and response behind it. That counted as the server's latency. Checks now run on other threads, which leaves 31 us per
operation on the senders in place of 62. Its collector also kept touching new memory, so it now collects once a second.
Neither has a latency measurement of its own.

## Settings on a quiet host

8 million edges, one run of 12 s per cell, no stolen time. Each cell is operations/s per core, then the p50 and p99 of
traversals in ms.

| Lanes | Flush delay, us | Sync and append interval | 45,000/s | 55,000/s | 80,000/s | 100,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 300 | 2 ms | 5,324; 5, 14 | 6,007; 6, 16 | | |
| **1** | **500** | **2 ms** | 5,520; 7, 15 | 6,420; 9, 19 | | |
| 2 | 300 | 1 ms | | | 5,358; 7, 28 | 6,105; 14, 167 |
| 2 | 300 | 2 ms | | | 5,547; 6, 15 | 6,217; 11, 35 |
| 2, `--io-threads 1` | 300 | 2 ms | | | 5,304; 12, 26 | 8% refused |
| 2 | 500 | 2 ms | | | 5,902; 8, 18 | 6,380; 12, 35 |

An earlier series lost 1 to 13 cores to the host. In it, one lane saturated at 78,000/s; flush delays of 250 and 900 us gave
5,129 and 5,730 per core at 75,000/s; and the parallel collector changed neither CPU nor pauses by more than the noise.

- **Lanes.** One lane is a tenth cheaper at its best rate, and two serve half as much again within the limits. I first made
  two the default, to reach 100,000/s, and the runs on 200 million edges have it. They were far from that rate, and at 30,000/s
  gave 2,303 and 2,365 per core. Alternating on 2 million edges, one lane then gave 5,613 and 5,678 at 46,000/s, and two gave
  5,073 at 60,000/s, at about the same p99; stolen time spoiled the other three runs. The goal is operations per core, so the
  default is one lane again.
- **I/O threads** take a quarter of the load off the storage loop, but every hop gains two thread switches.
- At 100,000/s the busiest storage loop and lane are both over 90% busy, so any pause leaves a queue.

## Flushing client connections

Each flush is a system call and wakes the client, together 7.5% of a lane. While a lane has 64 requests in progress, a
connection is flushed at most once per millisecond. **Its gain is not established.** In three alternating runs at 60,000/s the
host took so much CPU that all six were overloaded: 3,033, 4,338 and 4,333 per core without it, and 4,016, 4,439 and 4,312
with it.

## Marking cycles

On 200 million edges at 60,000/s, with 0.06 cores stolen, p99 was still 51 ms. The safepoint log had five remark pauses of
15 to 19 ms in 30 s, over the six storage nodes, and at 80% load each leaves a queue. The cache keeps more of the committed
heap live than G1's threshold allows, so marking never stops. The smaller graphs do not fill the cache, which is why only
this size showed it.

| Change | Remark pauses, in two minutes from a restart |
| --- | --- |
| `-XX:-ClassUnloadingWithConcurrentMark`, on the guess that unloading was the cost | At least four per node, of 20 to 100 ms, with 7 cores stolen |
| The whole heap committed at the start, and a fixed threshold of 66% | Two on all six nodes together |

The second is the default for storage nodes.
