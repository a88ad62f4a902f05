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
| Ticks of 1 ms from a send interval of 1 ms, or 4 ms on stateful nodes (`TickSchedule`) | They bound the wake-ups of a thread, and cost latency only where frames already wait |

RESULTS

## What failed, and what was not built

| Idea | Outcome |
| --- | --- |
| Ticks of 0.5 ms | No gain: 163 us on front servers with and without, since the timer costs what it saves |
| Ticks that other threads can interrupt | 133 us against 119 with three lanes, and 111 against 104 with two |
| Holding a tick's output until its tasks are done | Part of the first experiment, and dropped without a figure of its own |
| A first rule for threads: add one at 70%, remove it below 55% of two together | It failed like the prototype's. At 45,000/s two storage threads were each about half busy, and stayed apart |
| A scheduler slice of 0.1 ms for the loops (`sched_setattr`) | No gain in CPU or latency in three comparisons |
| Moving lanes with their channels | Not built. Netty queues reads, closes and timers on a channel's old thread, and each is a race after a move |
| Running all requests on one lane under light load | Not built. It trades one hand-over per round trip for two per request |
| One timestamp round for all lanes | Not built. The client of those rounds is 2 to 5% of a lane |
| Choosing on a shared host | Loops waited 15 to 60% of their time for a core, and the median was three times that of a quiet host. Only counts were usable there |

The stress test found one race in the first moves: a loop that moved twice in quick succession stayed in the list of the thread in between, and ran on two threads.

## The load generator

It took 50 to 64 us per operation: 38% for checks, 12% for decoding and 13% for flushes. It now keeps the bytes of up to a million answers and checks them after the run, and
writes a burst's frames into one buffer. On the quiet host, it then took 14 to 18 us at 120,000/s while it deferred checks, and 41 to 52 us after that. Reusing the confirmed four-hop results of
frequent accounts came later, and has no figure of its own. It has not offered more than 120,000/s.

## The index tier on 120 machines

Its queues reached 8,192 searches while its loops were 43% busy. This explanation comes from the code, and was not reproduced. A replica serves a search once all of its 18 partitions have
answered a pull, and each has one pull in flight, with a timeout of 250 ms. At 17,000 searches a second, the queue holds 0.48 s, so two timeouts in a row from one overloaded storage node fill it.
A range search goes to every shard, so one such partition of 180 fails them all, and the loops are idle because they wait. Each response also scanned the whole queue, 18 times per round; now only one that can serve a search does.
