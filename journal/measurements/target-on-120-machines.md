# The target on 120 machines

## Question

[Thirty machines](thirty-machines.md) carry a quarter of the target with the front cache. At full size each front server has four times the peers, and its cache follows four times the writes, which no smaller cluster reproduces together.
Do 40 front, 60 storage and 20 index machines of 4 cores complete 590,000 operations/s for five minutes, at which p99, and how long does one failed machine show in it?

## Method

200 million edges, 180 partitions, 10 index shards and 20 generators, each of which used six front servers. The scripts are in `bench/machines`. The schema also had the five indexes of the independent checker.
The machines are shared, and their network is a tunnel that takes about 0.9 cores of each. I started spare machines, loaded all for 15 s, left out those that lost most to their hosts, and gave the next worst the index and generator roles.
Before the database, the same machines ran a skeleton three times: a program that only sends the workload's messages and spins for its CPU time. The limit for the p99 is 1.25 times the skeleton's. Each step ran once, and no answer was wrong.

## First run

The rehearsed build, with the front cache on. 10 machines were left out, and 33 that stayed had lost over 0.6 cores. The skeleton's p99 was 405, 577 and 731 ms. The load took 148 s.

| Offered per second | Completed | Traversal p50; p99 in ms | Limit |
| --- | --- | --- | --- |
| 350,000 | All | 133; 692 | |
| 590,000, with a cold cache | 367,000 | 1,548; failed | Storage reads, at 165,000 keys a second for each front server, and then the index tier |
| 400,000, for three minutes | 381,000 | 142; failed | [The index tier collapsed](../bugs/index/search-overload.md) |
| 590,000, with a warm cache | 488,000 | 262; failed | The same |

A replicated filter took five minutes to load, because each of the 40 front servers scans all 27 million vertices.

## Second question

The first run ended in the index tier, and [30 machines showed a fix](../bugs/index/search-overload.md). What holds now, with default settings and with the cache?

## Second run

`8c5123ee` with default settings, so without the cache. It was not rehearsed: the last build on 30 machines lacked the storage and timer changes of that hour. 16 machines were left out, and they were better than the first set:
in the five minutes, the median one lost 0.28 cores, seven lost over one, and the worst 2.1. The skeleton's p99 was 1,042, 349 and 276 ms, so the limit is 436 by the median. The load took 112 s.
[The manual](../../docs/performance.md#separate-machines) has each step's figures.

| In the five minutes | |
| --- | --- |
| Completed | 589,969 a second; 9,223 failed, nearly all as reads that waited too long for an overloaded partition |
| p99.9 | 1,925 ms for traversals, 713 for writes, 1,204 for searches |
| Traversal p99 of the median second, by minute | 310, 336, 484, 516, 484 ms. The worst episode lasted 9 s and reached 3.6 s |
| Per operation | 69 keys, 2.0 rounds of reads, 11.5 messages, 1.2 frames, 2.6 KB; 112 us on front servers, 129 on storage, 16 on index nodes |
| Busy cores of a machine, median and highest | Front 2.5, 3.1. Storage 2.3, 2.7. Index 1.0, 1.2. Generators 2.2, 3.0, so one exceeded 70% |
| Leadership moved off a slow node | 8 times |

The short step met the limit with 50 keys per operation, and the long one missed it with 69: the benchmark's own writes lengthen the lists that it reads. No loop was over 73% busy on average, so the tail is again the machines that were not running.
Two-hop and four-hop traversals, which wait for the slowest of 60 nodes in each hop, had a p99 of about 1,000 ms, and those with one read 270.

The faults came 25 s apart at 413,000 a second, and the killed nodes stayed down. The highest p99 of any category in a second:

| Interval | Median second | First three seconds | Seconds above twice the first row |
| --- | --- | --- | --- |
| Before | 247 ms | | 1 of 14 |
| A storage node is killed | 299 | 578, 518, 330 | 5 of 26 |
| A front server is killed | 362 | 524, 395, 375 | 3 of 25 |
| An index node is paused | 437 | 315, 283, 471 | 9 of 30 |
| It resumes | 307 | | 0 of 30 |

The spikes at the faults end within 3 s, but later ones are as high, so this run cannot show that the p99 is normal again.

With the cache, 450,000 a second read 7 keys per operation, and took 166 us of a front server. The generators then took 165 s to start the next step, the unused filters ended, and 590,000 a second overloaded the front servers while those loaded again.

### Mistakes

- A step at 700,000 a second is void, because my script restarted the front servers during it. A second one had not finished when I released the machines. The ceiling is therefore unknown.
- `index verify` waited for the generators to merge their reports, 50 s after the last write.
- I expected that only the cache could reach the target, and spent the first run on it. The default has cheaper front servers and no cold phase.

## What breaks at ten times the size

These follow from the counts above, and are not measured.

1. **Frames.** A front server already sends 7,500 a second to 80 peers. With 800, the same rate means one frame per peer every 100 ms, and every hop waits for that. Reads must stay within a group of nodes.
2. **Searches.** One by phone or by range asks every shard, so each index node's 11,500 a second would become 115,000, against the 28,000 that its one loop has served. The index must be partitioned by value.
3. **The metadata leader,** which answers every lane of every front server, and whose loop was the busiest of the storage tier in the short step, at 76%.
4. **The slowest machine.** A two-hop read waits for dozens of nodes, so the chance that one is paused grows with the cluster. Slow reads are not hedged.
5. **Filters.** Each front server scans the whole graph for its own: 400 scans of 2 billion vertices.

## Third question

[Thirty machines](thirty-machines.md#fourth-question) had a lower p99 with replicated filters in each run, and rehearsed `cea75ce3` with these scripts. With 180 partitions, a filter removes more reads but needs four times the syncs.
Do five minutes at 590,000 a second now stay within 1.25 times the median p99 of three runs of the skeleton, and where is the ceiling?

## Third run

`cea75ce3` with default settings. 16 machines were left out. The skeleton's p99 was 231, 211 and 252 ms. The load took 121 s. No answer was wrong, and the independent history of the faults was clean.

| Offered per second | Seconds | Completed | Traversal p50; p99 in ms | Limit |
| --- | --- | --- | --- | --- |
| 400,000, from a cold start, loading the filters | 170 | 399,842 | 106; 395 | The first 10 s had all 26,806 failures |
| 590,000 | 15 | 402,526 | 651; failed | [The hottest partition](../bugs/storage/hot-vertex-scans.md) |
| 720,000 | 15 | 683,236 | 233; failed | Front servers refused, at 3.1 busy cores |
| 413,000, with the faults | 120 | 326,564 | 369; failed | The hottest partition, from before the first fault |
| 590,000 | | | | The same. I ended it after a minute |

The machines of that partition's three replicas had lost nothing in the 30 s of probing, and up to 2.5 cores a few minutes later. So a probe before the run does not select good machines.

## Fourth question

With [bounded waits](../bugs/storage/hot-vertex-scans.md), 30 machines recovered from slow replicas of the hottest partition, which they had not in six runs before. Does `68d4f9ec`, the build of that run, hold the target with default settings?

## Fourth run

`68d4f9ec`, whose default was to keep filters at any size. 20 machines were left out, and the rest were the worst set yet: in the five minutes the median one lost 0.48 cores, and 19 lost over one.
The skeleton missed the rate in all three runs, with 23,034, 482,844 and 583,028 a second and a p99 of 1,486, 1,577 and 710 ms. There was no short step. No answer was wrong.

| Offered per second | Seconds | Completed | Failed | Traversal p50; p99 in ms | Front; storage, us |
| --- | --- | --- | --- | --- | --- |
| 413,000, with the faults, after 190 s | 120 | 412,998 | 231, the killed front server's open writes | 96; 557 | 159; 164 |
| 590,000 | 300 | 567,772 | 3.8% | 313; failed | 134; 140 |

**The hottest partition did not collapse, and the rate is missed.** Of 6.7 million failures, 4.5 million were refusals by overloaded front servers, 1.9 million timeouts, and 262,000 refusals for a partition.
The median front machine had 2.8 busy cores and lost 0.4. The generators were 81% busy with 78 million retries, so they are part of the result. `index verify` started within 3 s of the last write and was clean, as was the history of the faults.

The median second had a p99 of 330 ms before the faults, 434 after the storage node's kill, 537 after the front server's, and 478 during the index node's pause. The front server's kill was followed by nine seconds above 1,000 ms, so that goal is missed too.

A front server took 134 us per operation, against 112 in the second run, which had no filters. The machines differ, but the cache's loop alone explains 11 us. [Filters are therefore no default at this size](../decisions/filters-by-default.md#the-limit-of-64-partitions).
I should have compared both settings on these machines, instead of running the faults.
