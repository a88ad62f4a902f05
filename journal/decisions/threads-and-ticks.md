# Threads that follow the load

## Problem

A default cluster on 32 cores had one loop per node. It reached 50,000 operations/s on 9 cores, and a second loop per node raised the cost of an operation from 200 to 340 us.

## What a wake-up costs

A C program on the same kind of virtual machine, two threads, one event every 0.5 ms. The ranges are three runs on a busy host.

| Event | Sender, us | Receiver's CPU, us |
| --- | --- | --- |
| `epoll_wait` without events or sleep | | 0.2 |
| Sleep on a timer | | 23 to 34 |
| `eventfd` to a blocked thread | 11 to 19 | 13 to 25 |
| 1,400 bytes over loopback to a blocked thread | 15 to 26 | 13 to 22 |
| The same to a thread that sleeps on a timer | 7 to 11 | 11 to 16 beyond its sleep |

A timer is thus no cheaper than a wake-up by another thread, and pays only where it replaces two or more. In a cluster, one more wake-up costs about 100 us.
I take the rest to be cold caches and branch predictors; the machine has no counters to confirm that.

## Decisions

| Change | Why |
| --- | --- |
| Loops without channels move between threads (`LoopGroup`, `ThreadPolicy`) | They need no move of a Netty channel. The metadata loop always shares the first data loop's thread |
| One loop in four reads the RPC sockets | The frames of one poll reach another loop together, and the threads of moved loops can go idle |
| The loop that ends a frame writes it (`DirectWriter`) | The hand-over to the socket's thread cost more than the write. It uses a duplicate of the descriptor, because Netty closes its own without a lock. TLS connections still hand over |
| A due frame waits only for the lanes that had joined it by then | Busy lanes took turns in joining, so frames waited for the limit of 2 ms |
| A busy lane passes requests on (`LaneSelector`) | Eight connections on three lanes are uneven, and one connection used one lane |
| Ticks of 1 ms from a send interval of 4 ms (`TickSchedule`) | They bound the wake-ups of a thread, and cost latency only where frames already wait |
| Three lanes on four cores, and two storage loops in a local cluster of 14 nodes | With the cache, two lanes cost 12% less at 100,000/s, but had a p99 of 26 ms against 20, and failed at 135,000/s |
| No class unloading in marking cycles (`JvmOptions`) | See [the collector](#the-collector) |

## Each change by itself

A quiet host of 32 cores ran 4 front, 6 storage and 4 index nodes on 2 million edges, without the cache, and switched variants in the running cluster.
**Each figure is one slice of 2 s**, and two slices of the same variant differed by up to 15% in CPU. No answer was wrong. A cell has the front's and storage's us per operation, then the traversals' p50 in ms.

| Variant, with two storage loops | 2 lanes, 45,000/s | 3 lanes, 45,000/s | 2 lanes, 90,000/s | 2 lanes, 1,000/s |
| --- | --- | --- | --- | --- |
| Hand-overs for writes, and the unbounded wait for lanes | 129, 162; 7.1 | 165, 167; 7.6 | 79, 100; 15 | 1,098, 1,934; 2.3 |
| Direct writes and the bounded wait | 126, 175; 6.8 | 164, 190; 7.7 | 80, 92; 13 | 1,017, 1,844; 1.9 |
| And no wait for other lanes at all | | | 80, 102; 15 | |
| Both storage loops on one thread | 128, 136; 8.1 | Overloaded | Overloaded | 941, 1,331; 1.9 |
| That, and ticks of 1 ms on front servers | 104, 135; 11 | 119, 118; overloaded | | |

The run with three lanes lost much time to the hypervisor. With one lane and one loop at 45,000/s, ticks took the front from 81 to 70 us and the p50 from 8.1 to 10 ms, at an equal p99 of 18 ms.
Flushing clients in every iteration, instead of at an interval, changed nothing there: 79 us.

On a shared host, one front server with three lanes and the cache, at 14,000/s, three alternating slices of 3 s:

| Variant | Front, us per operation | Wake-ups of a lane per second | Traversal p50; p99, ms |
| --- | --- | --- | --- |
| No ticks | 102 | 3,200 to 3,600 | 2.9; 13.2 |
| Ticks | 79 | 1,400 to 1,600 | 5.0; 15.5 |
| No ticks, each thread pinned to a core | 110 | 3,800 to 4,100 | 2.2; 13.1 |

With 16 storage nodes and a send interval of 4 ms, as a stand-in for a large cluster, a storage node's loops woke 1,540 times a second on two threads, and 1,000 on a shared one.
Ticks changed nothing there, because the eight cores of that run were overloaded and the threads already woke only about once per millisecond. Their gain with many peers is therefore an estimate.

### With the front cache

The same method on the quiet host, with the cache, its filters and stable timestamps, and three lanes. A cell has the front's and storage's us per operation, then the traversals' p50 and p99 in ms.

| Variant | 45,000/s | 100,000/s | 135,000/s |
| --- | --- | --- | --- |
| No ticks, two storage threads | 193, 163; 2.4, 10 | 114, 69; 5.8, 20 | 90, 58; 13, 39 |
| Ticks on front servers from a send interval of 1 ms | 186, 162; 2.6, 11 | 105, 77; 6.8, 22 | 89, 60; 13, 46 |
| And no longer interval for a slow connection | | 108, 80; 6.9, 25 | 92, 56; 13, 47 |
| And no passing of requests between lanes | | 106, 78; 7.0, 23 | 89, 60; 14, 48 |
| Ticks always on front servers | 152, 166; 4.4, 13 | | |
| Ticks on storage too | 131, 133; 6.1, 14 | 102, 59; 10, 41 | 87, 50; 16, 50 |
| One storage thread, with front ticks; at 45,000/s with all ticks | 125, 86; 6.0, 15 | 105, 60; 6.4, 33 | |
| Two lanes, no ticks | 161, 150; 2.9, 11 | 93, 70; 8.4, 26 | Overloaded |
| Two lanes, front ticks and one storage thread | | 85, 50; 8.5, 23 | |

The two rows that begin with "And" each add one change to the second row. At 1,000/s, the p50 was 1.1 ms with the cache and 1.8 ms without; release 0.3.0 had 1.58 ms on another day.
No request failed at 135,000/s with three lanes. Ticks at a short send interval only move CPU time to storage, so they now begin at 4 ms. Passing requests on gains nothing with this generator, which balances its eight connections itself.

## Capacity

One search on the quiet host, at `d9440949`, which has three lanes, two storage loops and no ticks:

| | Operations/s | Per core | Front; storage; index, us | Traversal p50; p99, ms |
| --- | --- | --- | --- | --- |
| One loop per node, [earlier](../measurements/capacity-of-the-first-changes.md) | 49,883 | 5,629 | 74; 94; 12 | 8.6; 18.2 |
| The new defaults | 68,906 | 3,939 | 114; 130; 10 | 7.8; 18.0 |
| The same at 45,000/s | | 2,918 | 151; 179; 13 | 5.0; 12.2 |
| The same at 90,000/s, outside the limits | | 4,695 | 95; 107; 11 | 8.8; 28.9 |

At `d16e0ba0`, with later changes to reads and writes and with ticks from 1 ms, one search found 73,826/s at 4,243 per core. With the cache it found only 57,238/s, at a p50 of 3.7 ms, which points to pauses.

**The capacity rose by 38%, and the operations per core fell by 30%.** The p99 limit ends the search before the threads are saturated, and a thread with time makes small batches.
Beyond about 24 busy cores, threads also waited 200 to 600 us for a core per wake-up, so this host cannot use all 32.

## The profile against the roofline

Shares of a front server with three lanes and the cache, on a shared host:

| | Wake-ups: `epoll`, `eventfd` | Sends and receives | The transport's and Netty's Java code | Total, us per operation |
| --- | --- | --- | --- | --- |
| 14,000/s, no ticks | 15% | 15% | 10% | 100 |
| Saturated | 2% | 4% | 6% | 89 |

With one wake-up per thread and millisecond, and one frame each way per peer and client connection, a front server would need about 0.35 cores for all three columns. That is 10 us at 34,000/s, and about what
a saturated one uses. Below saturation the fixed costs are four times that, and they buy latency.

## What failed, and what was not built

| Idea | Outcome |
| --- | --- |
| Ticks of 0.5 ms | No gain: 163 us on front servers with and without, since the timer costs what it saves |
| Ticks that other threads can interrupt | 133 us against 119 with three lanes, and 111 against 104 with two |
| Holding a tick's output until its tasks are done | Part of the first experiment, and dropped without a figure of its own |
| A first rule for threads: add one at 70%, remove it below 55% of two together | It failed like the prototype's. At 45,000/s two storage threads were each about half busy, and stayed apart. A limit of 88% was probably still too low. The present rule tries a removal at 110% and learns from a failure; it has no figure from a quiet host |
| A scheduler slice of 0.1 ms for the loops (`sched_setattr`) | No gain in CPU or latency in three comparisons |
| Moving lanes with their channels | Not built. Netty queues reads, closes and timers on a channel's old thread, and each is a race after a move |
| Running all requests on one lane under light load | Built later; see [light-load](light-load.md) |
| One timestamp round for all lanes | Not built. The client of those rounds is 2 to 5% of a lane |
| Pinning each loop's thread to a core | No gain in CPU; see above |
| Ticks of the other lanes 0.25 ms after those of the first | No gain: a p50 of 7.7 ms against 7.6 on a shared host |
| Choosing on a shared host | Loops waited 15 to 60% of their time for a core, and the median was three times that of a quiet host. Only counts were usable there |

The stress test found one race in the first moves: a loop that moved twice in quick succession stayed in the list of the thread in between, and ran on two threads.

## Removing threads sooner

A second storage thread costs [17 to 20%](replication-cycle.md#aligning-the-loops-of-a-node) of the node's CPU time, and one burst keeps it for at least 10 s. The commit "Try removing the threads of a burst within a second" tries a
removal after 0.5 s, waits four times as long after each failure, and adds threads slightly later. **Single runs** on a host that ran nothing else, with 4 + 6 + 4 nodes:

| | Present rule | Faster removal |
| --- | --- | --- |
| Default settings: capacity; per core; storage, us | 89,190; 4,950; 97 | 80,586; 4,584; 103 |
| Front cache, 45,000/s: storage, us; traversal p50 and p99, ms | 108.7; 2.3, 6.9 | 103.4; 2.4, 7.0 |
| Front cache, 105,000/s | 63.8; 4.0, 21.1 | 59.4; 4.3, 16.8 |

The two searches discarded 3 and 5 trials for stolen time, so the loss may be noise. It may also be real: without the cache, one thread cannot carry the load near the capacity, and each failed removal leaves a queue.
**It is reverted,** since the cache is off by default. It is worth timing again with the cache on.

## The collector

Young pauses took 3 to 7 ms on a shared host. The longest pauses were remarks, 10 to 54 ms, of which class and code unloading was 77 to 96% where I logged the phases. Every node had one of the longest soon after its warm-up, when its
code cache passed 15% of its size, and a front server with the cache has one per marking cycle. Without unloading they took under 2 ms. My first try also turned the metaspace's growth into full collections,
which `MetaspaceSize` prevents. The price is that the code cache is swept only by a full collection; a node used about 40 of its 512 MB after three minutes. No run lasted longer, and the effect on the capacity is not measured.

## The load generator

It took 50 to 64 us per operation: 38% for checks, 12% for decoding and 13% for flushes. It now keeps the bytes of up to a million answers and checks them after the run, and
writes a burst's frames into one buffer. On the quiet host, it then took 14 to 18 us at 120,000/s while it deferred checks, and 41 to 52 us after that. Reusing the confirmed four-hop results of
frequent accounts came later, and has no figure of its own. With it, the generator offered 135,000/s at 16 to 21 us per operation. No run offered more.

## The index tier on 120 machines

Its queues reached 8,192 searches while its loops were 43% busy. This explanation comes from the code, and was not reproduced. A replica serves a search once all of its 18 partitions have
answered a pull, and each has one pull in flight, with a timeout of 250 ms. At 17,000 searches a second, the queue holds 0.48 s, so two timeouts in a row from one overloaded storage node fill it.
A range search goes to every shard, so one such partition of 180 fails them all, and the loops are idle because they wait. Each response also scanned the whole queue, 18 times per round; now only one that can serve a search does.
