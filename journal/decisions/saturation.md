# Saturated front servers and slow nodes

## The problem

Offered 100,000 operations/s on one 32-core host, whose peak was 78,000, the cluster completed 44,000 to 47,000. Release 0.1.0 completed 45,000.
Thirty machines completed 160,000/s whatever was offered above that. All runs in this entry are single runs of 6 to 15 s unless stated.

Two controllers failed just when they were needed.

| Observation under overload | Cause | Change |
| --- | --- | --- |
| The send interval was 0 | A saturated lane has long iterations, so it stays within the frame budget at any interval. Storage follows its callers' interval, and stopped batching too | The interval is at least the load times the paced peers, divided by the budget |
| The collector used 0.7 cores of a front server, and writes took 1.7 s | We infer that the backlog moves between the lane and storage in waves. The minimum delay of a window is then 0, and the limit rises to 8,192 requests | While a lane sheds, the mean delay counts. The collector then used 0.14 cores |

## Results

The two changes were timed together, and on 30 machines together with Raft's replication cycle, so neither has a gain of its own.

| Set-up | Offered per second | Completed before | After |
| --- | --- | --- | --- |
| One noisy host, two lanes, three retries | 80,000 | 40,731 | 73,075 |
| | 100,000 | 36,163 | 69,838 |
| 30 machines, different sets; three retries before and none after | 220,000 before, 250,000 after | 159,979 | 212,642 |
| 30 machines, three retries | 320,000 | | 159,982 |

In the last row each front server refuses 96,000 requests a second, and it must decode each one to tell a write from a read. Writes are admitted
first, so the completed mix is also more expensive. Refusing before decoding would raise the count and refuse more payments, so it was not built.

An earlier comparison had blamed a p99 of 156 ms on this floor or on the write-back interval. With that interval and no floor, a faster host had a p99 of 17 to
29 ms at 45,000/s, and 50 to 78 ms at 60,000/s, where the lanes were 91% busy. The slower host's lanes were probably just saturated.

## What did not help

On 30 machines at 150,000/s, whose front machines lost 0.4 cores to their hosts at the median and up to 2:

| Lanes, interval | Front cores | Traversal p50, p99 in ms | Completed of 250,000/s |
| --- | --- | --- | --- |
| 2, the controller's 4.5 ms | 13.8 | 77, 317 | 212,642 |
| 3, 4.5 ms, still compiling after a restart | 19.6 | 139, refusals | 189,490 |
| 3, fixed 8 ms | 15.6 | 109, 257 | 212,996 |

A lane's profile is flat. On one host, system calls take 20%, the executor with its reads 29%, decoding results 7%, building plans 6% and commits 5%.
It allocates 28 KB per operation, of which ids are 7.5%. With 180 partitions, as on 120 machines, a front server took 123 us per operation.

## A slow node

With 60 ms added to one storage node's packets at 80,000/s, p99 rose from about 210 to 305 ms and stayed there for all 25 s. Reads left the node within
a second, but a follower must get its barrier from the same slow leader, so the followers were then avoided too. Leadership did not move, because the limit
was 100 ms above four times the median round trip. It is now 25 ms above twice the median.

## The first run of this release on 120 machines

One set of 40 front, 60 storage and 20 index machines, 200 million edges loaded in 101 s, no client retries, single runs of 10 to 14 s.

| Reads go to | Interval | Offered per second | Completed | Traversal p50 in ms | Front, storage cores | Frames per storage node |
| --- | --- | --- | --- | --- | --- | --- |
| Leaders | The controller's 17 ms | 420,000 | 412,910 | 100 | 57, 74 | 3,400 |
| Leaders | 9 ms | 590,000 | 526,139 | 127 | 67, 88 | 6,800 |
| The own zone | 8 ms | 420,000 | 392,664 | 140 | 64, 92 | 6,500 |

Every failure was a front server's refusal. The generator used its connections in turn, so the slowest front machines refused while others had capacity.
It now chooses the connection with the fewest open requests. Reading in the own zone saved no frames, because prepares still go to every leader. The
skeleton forwarded them. It also costs more on both tiers, so `leader` stays the default.

## Frames per round trip

With the frame budget doubled for the sake of 120 machines and of one host, 30 machines got an interval of 2.25 ms. A storage machine then spent 1.25 cores
on its network tunnel, and a read's round trip took 17 ms. Its callers could not see that, since each counted only its own frames. A response frame now
repeats the request frame's send time, and a busy node spaces the frames of each connection by its round trip.

One set of 30 machines at 135,000/s. The setting changed every 10 s, twice through the list. The writes made the second pass heavier.

| Interval | Frames per storage node | Busy cores of a storage, front machine | Traversal p50, p99 in ms: first pass | Second pass |
| --- | --- | --- | --- | --- |
| Half a round trip | 7,100 | 2.6, 2.5 | 82, 229 | 88, refusals |
| One | 5,900 | 2.4, 2.4 | 74, 206 | 68, 156 |
| Two | 4,200 | 2.2, 2.3 | 72, 180 | 73, 201 |
| 5 ms | 5,800 | 2.4, 2.4 | 76, 195 | 84, refusals |
| 8 ms | 4,000 | 2.2, 2.1 | 65, 133 | 77, refusals |

The default is 1.5. My first guess was a third of a round trip, which changed nothing.

## Wrong guesses about the lanes

| Guess | Test | Result |
| --- | --- | --- |
| Storage loops wait for a core as long as they run, because the kernel wakes them on a busy one | 30 machines, each loop and lane bound to a core and released, three times each | A read's median took 33, 39 and 34 ms bound, and 49, 30 and 29 ms free |
| A lane loses its cache when it migrates | Two front servers side by side, one bound | CPU per operation within 5%, in either direction |
| G1's barriers, the prefetch instruction, inlining limits or the type profile width cost much | Two front servers side by side, one option each | All within 3% |

The same build took 52 us per operation on one virtual machine and 120 on another. A lane is mostly waiting for memory, and neighbors on the host decide how long.

## Faults on 30 machines, before and after

Two sets of machines, single runs, three client retries. The second build had the pacing above, different successors, a packed cache that warms itself
on leaders and followers, and leaderships that return only to a warm node. None of these has a figure of its own here.

| Case | Before | After |
| --- | --- | --- |
| The first 25 s after a bulk load | 26% of 100,000/s failed, with the disk threads at 1.4 cores | None of 75,000/s failed |
| 147,500/s | 0.4% failed; p50 118 ms, p99 395 | None failed; p50 88 ms, p99 210 |
| A storage node killed at 120,000 to 125,000/s | 54,000 failed over 7 s | None failed; p99 1,040, 745 and 383 ms in three seconds, then as before |
| It restarts and leads again | 280,000 failed during its catch-up, and then 60% of all requests for 35 s | None failed; one second with a p99 of 1,262 ms |
| 60 ms of delay on one storage node at 105,000/s | | None failed; p99 rose from 150 to at most 350 ms, for 12 s |
| The metadata leader killed, a front server killed and an index node paused, at 100,000/s | | 310 requests had an unknown outcome on the closed connections; p99 was 750 to 1,070 ms for 3 s after the first |
| 260,000/s offered | | 148,994/s completed with no election, but after 4 to 5 s |

The collapse after the restart had three causes. The optimizing compiler of a loaded machine was still busy 100 s after the start, the node got its leaderships
back at 40 s, and the slow-node detector wanted 16 consecutive slow samples, which took 35 s. One slow partition is enough, because most traversals read it.

In the last row, the retries triple the offered requests. We did not establish whether the queue was in the front servers' sockets or in the ten sending threads.

Half of the front servers had a third lane in the second run. At 147,500/s they took 1.85 cores against 1.47 and served no more requests, so the default stays at two.

## The second run on 120 machines

With all of the above, and three client retries, on a set in which one storage machine lost 1.5 cores to its host. Single runs.

| Offered per second | Result |
| --- | --- |
| 300,000, 20 s after the load | 9,591 requests failed in the first 7 s. Then p99 was 190 to 230 ms |
| 590,000 for 60 s | **265,387 completed**, half of the first run's figure without retries |
| 450,000 for 58 s, with the metadata leader, another storage node and a front server killed, and an index node paused | 418,373 completed. Requests failed in every second, also before the first fault |

I expected the lanes to be the limit again, but at 590,000/s they were only 72% busy. Two things fed the collapse.

1. **The leader of the busiest partition.** It is also a metadata voter. Its reads queued for 1.7 s, the slow-node detector moved its partitions, and the next leader,
   also a voter, became slow 5 s later. Each of the two then sent 15 to 29 MB/s, against 5 to 7 before, while it served a quarter of its keys and recovered
   600 to 1,400 transactions a second. The bytes were not attributed. Every index pull lists all pending postings, so its size grows with the delay, and read barriers
   list pending writes too. Admission also prefers writes, so the front servers shed the load that this partition does not have.
2. **The generator flushed every retry.** A front machine received 55,000 segments a second, against 28,000 at 300,000/s. Retries now wait for the next burst. A stock driver would
   still send them singly.

Next steps, in this order: attribute those bytes on a small cluster with one delayed partition, limit the prepares in flight per partition, and give the metadata voters
fewer partitions, as the plan had said.

In a front server's profile at 450,000/s, splitting and sending reads took 17%, sorting and decoding their results 9%, system calls 13%, operators 13% and building plans 4%.
A read has 1.3 keys per partition there, so a call per node in place of one per partition, or one read for the keys of several requests, would save most.

## The frame budget on one host

Storage loops on one host were 90% busy at 60,000/s, so we suspected the doubled budget. Commit `69e7dbe1` doubles it only for nodes with many peers. Three alternating
runs each of 30 s, on 32 cores and 2 million edges:

| Budget with ten peers | Operations/s per core | Traversal p50, ms | p99, ms |
| --- | --- | --- | --- |
| 2,200 per core | 5,781; 5,799; 5,629 | 12, 11, 16 | 31, 30, 62 |
| 1,100 per core | 5,914; 6,016; 5,945 | 16, 15, 16 | 37, 53, 40 |

The goal counts only runs within the latency limits, so the larger budget stays. It explains 3 of the 17 points by which this version is behind 0.1.0.
