# Latency under light load

## Problem

At 1,000 operations/s on a quiet host, the defaults with three lanes were [slower than release 0.3.0](../measurements/capacity-with-threads-and-the-cache.md): the traversals' p50 was 1.67 ms against 1.58, and their p99 10.4 against 7.6.

The first lane reads all RPC sockets. For a request on another lane, each response frame wakes two threads, and a traversal has 3.2 sequential rounds. The gap follows the rounds: in one pair of runs, the p50 of
`hourly_total` (2 rounds) was 0.73 ms in 0.3.0 and 0.74 here, that of `two_hop_count` (4) 1.03 and 1.17, and that of `four_hop` (5) 1.28 and 1.47.

## Options

| Option | Verdict |
| --- | --- |
| **A lightly loaded lane passes its requests to the first lane** | Chosen. Two hand-overs per request replace one per response. [threads-and-ticks](threads-and-ticks.md) had rejected this without a measurement |
| Each lane has its own RPC connections under light load | Not built. It needs no hand-over, but messages would overtake each other whenever the load changes the connection |
| Client connections move to the first lane | Not built. Netty's queued reads, closes and timers race with a move |
| The first lane polls for a short time before it blocks | Not built. It would about double the CPU time of an almost idle server |

The rule has four conditions, so that it never concentrates real load. The request matches a template, which leaves ad hoc queries on their lanes. Its lane has fewer than four requests in progress, which bounds a burst.
The first lane was under 25% busy in the last window. And that lane reads all sockets, which is so with up to four loops.

## Gain

Two clusters of 2 front, 3 storage and 2 index nodes on 500,000 edges, at 500 operations/s, which is the same rate per node. One ran release 0.3.0, and the other had three lanes and a switch for this rule.
On a busy host both ran at the same time, for 10 s, so a cell is their ratio in each of three alternating runs.

| Against 0.3.0 | Traversal p50 | CPU time of front servers |
| --- | --- | --- |
| Without the rule | 1.12; 1.07; 1.09 | 1.21; 1.18; 1.14 |
| With it | 1.09; 1.03; 1.04 | 1.11; 1.03; 1.04 |

The same clusters then took turns on seven reserved cores, for 10 s each. The runs drift by as much as the rule gains, so they confirm only the gap without it.

| Traversals, ms | p50 | p99 |
| --- | --- | --- |
| 0.3.0 | 0.83; 0.85; 0.88 | 1.42; 1.50; 1.77 |
| Without the rule | 0.88; 0.90; 0.98 | 1.90; 1.93; 2.26 |
| With it | 0.80; 0.94; 0.95 | 1.51; 1.81; 2.26 |

One pair of runs had the default cluster on a quiet host of 32 cores, at 1,000/s. The traversals' p50 and p99 were 1.35 and 5.7 ms in 0.3.0, and 1.42 and 5.9 ms in `2df10165`, which has the rule.
Unlike the first measurement, its trials did not alternate with 45,000/s, so it does not show that the rule closed the gap in p99.

**The goal of no loss against 0.3.0 is still missed, by about 5% in p50.** Five of eight connections pay for two hand-overs.

## Wrong guesses

- I expected reads that wait for a commit to set the p99. They were 3 and 2 of 7,600.
- I expected a slower path in the new transport. Profiles of both versions at this rate are flat and alike, with 27 and 30% in the kernel. The difference is polling and `eventfd`, 7 against 11%.
