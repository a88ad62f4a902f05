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
