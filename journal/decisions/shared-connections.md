# Work classes and shared, paced connections

## Problem

In 0.1.0 each event loop had its own connections, ran handlers inside the socket read, and batched by sleeping for a tick. On 120
machines a second lane doubled the packets, both ends of every round trip slept, and the tick had to be set by hand. Raft waited behind
reads, in the socket and on the loop, so overload alone caused elections. Nothing could cancel a call or count its memory.

## Scheduling

| Option | Verdict |
| --- | --- |
| Strict priority | Starves rebuilds and scans for as long as there is overload |
| Weighted fair queueing | Needs a cost for each task, and still lets a background slice delay the flush of finished work |
| **A time quantum per class and iteration**, with the flush before the background quantum | Chosen. The quanta are 4, 2, 1 and 0.15 ms |

Requests are queued before they are decoded. A read whose caller has timed out is dropped. Slices count work units, since simulated time
stands still within a task.

## Isolation on the wire

The first plan had one connection with fragments and credit per class. Three connections per pair give the same isolation with TCP's own
flow control: one for Raft, one for timestamps, commits and short reads, and one for background work and requests over 256 KiB. They open on
demand, so a front server usually has one per peer. The condition is that the response to a short read is small.

## Pacing

A skeleton of the data plane did best on 120 machines with about 5,000 frames a second per machine of 4 cores, and with connections that
are not aligned: aligned sends gave a p99 of 260 ms against 205 ms. So each connection keeps its own interval, and a controller sets
the interval from a frame budget. Responses leave when their request frame has been handled, and late ones join the next frame.

We expected the end of sleeping to lower latency at equal CPU on one host too. It did not: both designs lie on about the same curve there.
The runs below are single ones of 8 s, with 4 + 6 + 4 nodes and 8 million edges, on a 32-core AMD EPYC virtual machine. Each cell is
operations per core, then the traversals' p50 in ms. A star marks a run that lost more than one core to the host.

| Design | 1,000/s | 18,000/s | 50,000/s | 90,000/s |
| --- | --- | --- | --- | --- |
| Sleeping loops (0.1.0) | 462; 1.0 | 3,128; 4.4 | 6,134; 7.0 | 8,296; 22 |
| The same, again | | 2,893; 4.7 | 5,801; 8.6* | 8,250; refusals* |
| Budget of 3,000 frames per core | | 2,326; 3.3* | 4,930; 5.8* | 6,114; refusals* |
| 2,000 | | 2,613; 3.7 | 5,331; 4.9 | 8,077; 24 |
| 1,250 | 444; 1.1 | 2,930; 5.5 | 5,719; 7.1 | 6,619; refusals* |
| 1,250, again | | 3,200; 5.0 | 5,657; 7.2 | 8,071; 24 |
| 600 | 390; 1.2 | 3,112; 9.7* | 6,092; 13.3 | 7,867; refusals* |

The budget therefore falls from 4,000 to 1,100 as the loops go from 20% to 60% busy. A hybrid, with a sleep of at most 0.5 ms on top of
paced connections, was planned for the second series. Its build had failed unnoticed, so that series varied only the budget.

## Memory

Each loop first had a fixed share of the node's request memory, so that loops shared nothing. A small front server with four lanes then had 21 MB
per request, and refused sorts that 0.1.0 ran. Each loop now keeps half of its share, and the other halves are lent through one atomic counter,
which only a loop above its own half touches. Eviction still considers only the accounts of the same loop.

## Several storage loops on one host

With two data loops per storage node, 4 + 6 + 4 nodes at 50,000/s spent 224 us of storage CPU per operation, against 130 with one loop and 105 in
0.1.0 (single runs, one machine). Only a third of it was requests. A storage node sent 12,600 frames and made 1,880 syncs a second, and each hand-over
between loops woke a thread. Index nodes were nearly idle, so their interval was 0 and every loop answered every pull at once.

| Change | Result at 40,000 to 45,000/s |
| --- | --- |
| The hybrid: loops sleep for up to 0.5 or 0.7 ms as well | Two loops still took 261 us. With one, p50 rose from 10.8 to 13.5 ms. Dropped |
| A node's interval is at least 0.85 of its callers', with one loop | 5,300 frames a second. Kept |
| Syncs at least 2 ms apart instead of 1 ms | They had taken a quarter of the storage node's CPU. Kept, without a run of its own |
| Client flushes follow the send interval, up to 4 ms | They had taken 11% of a lane. Kept, without a run of its own |
| Local clusters get half as many loops | One loop on 32 cores |

## Against 0.1.0, with the new executor, read path and miss path

Three alternating runs each on one 32-core host, 45,000/s, 2 million edges. The figures are median operations per core, for 0.1.0 and then the candidate.

| Candidate | Per core | Traversal p99 in ms |
| --- | --- | --- |
| `170dc78`: the fixes of wrong answers, before this transport | 5,368; 5,208, within the spread | 17; 19 |
| `9536d018` | 5,338; 4,667 | 19; 34 |
| `d3de4406` with the peer floor below, on a slower machine | 4,368; 4,027 | 28; 156 |

## Thirty machines

Single runs at 150,000/s, 20 million edges and about 48 keys per operation, on two sets of machines.

| Set | Build | Front and storage cores | Traversal p50, p99 in ms |
| --- | --- | --- | --- |
| 1 | 0.1.0, one lane, 1 ms ticks | 7.7, 12.2 | 55, 190; 0.6% failed |
| 1 | Two lanes, three storage loops | 13.5, 21.8 | 80, 224 |
| 1 | The same with reads in the own zone, at 69 keys (leaders at 63 keys: 13.7, 22.1; 72, 221) | 14.1, 23.5 | 88, 311 |
| 2 | One lane, one loop | 9.4, 14.3 | 77; 6% failed |
| 2 | Two lanes, three loops, an interval of at least 5 ms | 13.1, 19.7 | 55, 143 |

We expected more loops to raise the ceiling. They did not: both versions complete about 160,000/s, and ours uses 1.8 times the CPU. Most of that
comes with the extra loops and the 45 partitions in place of 30: a read carries 2.2 keys, and a front machine switches threads 49,000 times a second.

Under overload, requests first waited for seconds without being refused. The responses to reads ran as plain tasks, where admission control did not see
them. Queued by class, the same overload completed 160,000/s instead of 145,000/s, with a p50 of 545 ms instead of 3,080.

The controller chose only 0.5 to 1 ms, because saturated lanes cannot reach the frame budget anyway. A floor of peers divided by budget would give about
the 5 ms of the last row. It is not kept, because the one-host comparison that included it had a p99 of 156 ms. That build also had the new write-back
interval of 1 s and other changes, so the cause is not isolated. [saturation.md](saturation.md) continues this, and keeps the floor.
