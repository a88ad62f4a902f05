# A quarter of the target on 30 machines

## Question

On one host the front cache, stable timestamps and shared threads win, but loopback has a round trip of microseconds and no tunnel that competes for the cores.
[Release 0.3.0 on 120 machines](time-at-full-size.md) spent about 50 ms per round trip and most of its CPU on fixed costs. With the same load per machine as the target, 147,500 operations/s on 10 front,
15 storage and 5 index machines: how many round trips remain, what does each cost, which thread saturates first, and does the cache's hit ratio hold on 50 million edges?
Thirty is the smallest cluster in which a front server has several times more peers than cores.

## First series

A development build with `--front-cache-percent=25` on 30 virtual machines of 4 cores, with 5 generators and 50 million edges, which loaded in 54 s. The network is a tunnel in user space with an idle round trip of 2 ms.
One cluster, and each setting once or twice for about a minute, so differences under 15% mean nothing. No answer was wrong.

| Offered per second | Completed | Traversal p50; p99 in ms | Write p50; p99 in ms | Per core |
| --- | --- | --- | --- | --- |
| 15,000 | All | 13; 54 | | |
| 147,500 | All | About 40; 103 to 140 | 43; 90 to 120 | 3,900 to 4,200 |

1. **The p99 is the four-hop traversal with a miss in each hop.** The cache warms for minutes: an operation had 1.0 rounds of storage reads after 60 s, and 0.55 after 10 minutes.
2. **The front machine is the limit,** at 130 us per operation, with 50 to 65% of a core for the cache's loop and 0.7 cores for the tunnel. Its threads were runnable 35% of the time while the machine was 37% idle.
3. **A cold start at the full rate** caused 1.5 to 1.7 million retries in about 20 s, and 31,984 failures after a restart of all nodes.

| Tried | Result |
| --- | --- |
| A fixed send interval of 6 ms | The same latency, with less CPU |
| No lengthening of the interval on slow connections | Worse |
| No ticks; a lag of the stable timestamp that is 1.6 times longer | No clear effect |
| 3 lanes for 2 | The same or worse |
| A stream with only the changes of cached keys | 2.1 MB/s per front server for 5.2, but the cache's loop was no cheaper |
| Each loop thread pinned to its own core | The sum of the threads' run-queue time fell from 125 to 73% of a core, and the front servers' mean latency by 15 to 20% |
| `SCHED_IDLE` or `SCHED_BATCH` for the other threads | Worse |

I expected the pacing rules to matter most, and they did not. I also tried to count frames with 120 processes on 14 cores of one host. They starved each other at 2,000 operations/s, with 52 frames and 99 messages per operation, which says nothing about separate machines.

## Second question

The first series left open which stage of a round trip takes the 20 ms, and how the default without the cache compares. Both decide what runs on 120 machines, and neither shows on loopback.

## Second series

The same shape and load, on other machines, with a build that samples the time of each stage of a call. The median machine lost 0.2 cores to its host, and in any 20 s two or three lost 1 to 2.4 cores. Which ones changed from minute to minute.

| One run of 85 or 100 s | Traversal p50; p99 in ms | Write | Search | Per core | Cores of front; storage |
| --- | --- | --- | --- | --- | --- |
| No cache | 67; 516 | 46; 166 | 52; 391 | 4,170 | 13.2; 20.1 |
| The cache | 36; 138 | 42; 126 | 41; 150 | 4,096 | 18.0; 15.9 |

| Stage, with the cache | p50; p90; p99 in ms |
| --- | --- |
| A frame's round trip | 3.5; 8.3; 20 |
| A timestamp round, with the wait for its turn | 12; 20; 39 |
| A cached read waits for syncs, as nine of ten did | 8.3; 20; 47 |
| A storage read: the wait for its frame | 0.6; 3.5; 8 |
| The same: in the storage node's handler | 0.2; 1.2; 6 |
| The same: from the response's arrival to its lane | 0.5; 4.9; 23 |
| The same: in all | 5.9; 17; 39 |
| A prepare | 17; 24; 39 |

No stage stands out: each has a p99 of four to six times its median, which is the time that some machine on its path is not running. Without the cache, the handler's p99 is 23 to 47 ms, because reads meet undecided writes.

**Pinning did not repeat its gain.** It cut the lanes' run-queue time from 124 to 62% of a core again, but the mean latency was 33 and 42 ms pinned, against 32 and 37. Without the cache it was 75 against 57 and 45.
Stolen time explains more than that, so threads stay unpinned. Pinning would also have passed a loop's one core on to every thread that the loop starts.

### The lag

Three alternating phases of 12 s each, in one run. A cell has the median over a phase's seconds.

| Lag | Traversal p50 | Traversal p99 | Write p50 | Write p99 | Reads that waited for a sync, per second and front server |
| --- | --- | --- | --- | --- | --- |
| 12 ms, as requested | 42, 36, 47 | 156, 107, 183 | 48, 41, 52 | 143, 96, 148 | About 9,000 |
| 24 ms | 31, 25, 44 | 132, 98, 173 | 50, 50, 65 | 135, 111, 156 | 4,400, 3,100, 6,600 |
| 28 to 40 ms | 28, 30, 58 | 121, 108, 172 | 66, 64, 70 | 142, 125, 186 | 1,700, 3,500, 7,000 |
| 3 times the request, and frames 6 ms apart | 30, 33, 73 | 119, 156, 217 | 75, 70, 84 | 146, 158, 202 | |

Twice the lag wins for reads in each round and costs writes less, and reads are three quarters of the traffic. The [rule](../decisions/stable-timestamps.md#the-lag) now gives about that.

## Rehearsal

The scripts, faults and commit of the run on 120 machines first run here, where a mistake costs a quarter.

These machines lost more to their hosts: 0.2 to 0.8 cores at the median, and one storage machine 2.5 cores throughout. The cache was on by default. One run of each step, with no wrong answer:

| Step | Failed | Traversal p50; p99 in ms | Write | Search |
| --- | --- | --- | --- | --- |
| 147,500/s, 45 s after the first request | 0 | 87; 469 | 98; 324 | 103; 541 |
| 103,000/s with the three faults | 271 | 47; 315 | 77; 250 | 58; 428 |
| 147,500/s, five minutes later | 0 | 49; 220 | 84; 212 | 67; 241 |

The independent history and `index verify` were clean. The cluster moved leadership off a slow node nine times, five of them off that one machine, which seemed healthy again whenever it had no load.
So the large run starts with ten spare machines, and leaves out those that lose the most.

## Third question

[120 machines](target-on-120-machines.md) collapsed in the index tier. Two index machines for the whole load get about the searches of one at full size. Does the collapse repeat there when a storage node pauses, and does [the fix](../bugs/index/search-overload.md) end it?

## Fourth question

On 120 machines, the last hop of a two-hop count asks most of the storage nodes, and the slowest of them sets its latency. [Replicated filters](../decisions/replicated-filter.md) without the rest of the cache would remove that hop's reads.
On loopback they save CPU time, but no machine there is slow. Do they lower the p99 between machines, what does their loading cost at the full rate, and are the scripts of the next large run right?

One cluster of the same shape, with 50 million edges. The front servers were restarted to change the option, and each step measured 30 s at 147,500 a second. The rows are in their order, and the graph grew throughout. No answer was wrong.

| Filters | Failed | Keys | Traversal p50; p99 in ms | Write | Search | Per core |
| --- | --- | --- | --- | --- | --- | --- |
| On, loading for half of the step | 0 | 19 | 51; 373 | 50; 181 | 46; 301 | 4,213 |
| Off | 0 | 53 | 82; 901 | 53; 836 | 68; 885 | 4,471 |
| Off | 259,190 | 77 | 181; failed | 78; 594 | 121; failed | 3,622 |
| On | 0 | 17 | 49; 193 | 56; 146 | 49; 198 | 4,362 |
| On | 0 | 17 | 43; 133 | 53; 112 | 45; 140 | 4,585 |
| Off | 0 | 64 | 64; 246 | 42; 153 | 48; 208 | 4,339 |
| On, at `cea75ce3` after the faults, with one front server still loading | 0 | 18 | 52; 203 | 53; 143 | 49; 189 | 4,149 |

**Filters lower the traversals' p50 in every step, and their p99 in every step after the load.** They save no CPU time here: the loops spend it on smaller frames. The best step without them had faster writes, by 8 to 14 ms at the median, since filters [lengthen the lag](../decisions/stable-timestamps.md#the-lag).
In the step that failed, one storage node read 1.3 million keys a second, 1.7 times the median, while another machine lost 2.3 cores to its host. With filters the busiest read 190,000.

While filters loaded at 100,000 a second, a front server took 139 to 156 us per operation and storage 177 to 202, against 138 to 144 and 145 to 160 without. No request was retried.
At 103,000 a second, a killed storage node raised one second's p99 to 561 ms from about 120, and a killed front server and a paused index node none above 235. The independent history and `index verify` were clean.

## Fifth question

The [third large run](target-on-120-machines.md#third-run) collapsed in [scans of the hottest vertex](../bugs/storage/hot-vertex-scans.md), whose three replicas had lost much of their CPU to their hosts. One host did not sustain that state.
Does it repeat here, with the hottest keys at the target's rates and those replicas slowed, and does the fix end it?
