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

One lane saturates near 65,000/s on four front servers. The launcher now gives a lane per two cores of a node's share.

## Pinning

With each storage loop and lane alone on a core (`taskset` per thread, two lanes), 60,000/s had a median of 11 ms and a
p99 of 32 ms where the same build had 55 and 264 unpinned, both beside other work. On a quiet host at 65,000/s it was
9 to 11 ms against 18 to 23, and p99 35 to 117 ms against 115 to 159.

It is not built in. Threads that a loop starts inherit its core, virtual thread carriers among them, and two local
clusters would claim the same cores. Nodes on machines of their own do not compete in this way.

Unix domain sockets between local nodes would save perhaps a tenth of the CPU, but only on the one-host stand-in.
