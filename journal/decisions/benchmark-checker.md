# Checking every answer of the benchmark

## Problem

The benchmark must check every answer at 150,000 operations/s on a graph of 200 million edges, while its own writes change
that graph. It must stay right when it runs again on the same graph, and when several machines generate one load. A copy
of the graph in the generator would need tens of gigabytes, and a shared mutable model would need locks on the hottest
keys.

## The generated graph

| Option | Why not, or why |
| --- | --- |
| Store both directions of all edges in arrays | 200 million edges with amounts and times is over 3 GB before any write, and slow to build |
| Make every relation an invertible permutation | No memory, but every card then has the same number of accounts |
| **Compute what is cheap, index the rest** | Chosen |

An account's links are a hash of its number. Only their inverse is an array, at 4 bytes per link. Payments, 70% of the
edges, are numbered by seller and time, so a seller's 10 newest are the last 10 numbers of a range, and no index exists
for them at all.

## The writes

The first design recorded writes in concurrent lists as they were sent. That has no answer for a second run or a second
generator, which would have to accept anything that they did not write. The two-hop count, half of all traversals, could
then be checked only against 0 to 400.

Instead a write is a pure function of its number and the run's schedule. The schedule is a few bytes and is stored in the
graph, with one byte per write for its outcome. Every generator replays all writes of all runs before it starts, the
coming ones included, and builds immutable indexes. During the run only one integer per write changes: the time of its
acknowledgement. Checks need no locks.

The cost is memory and start-up time that grow with the history. On 200 million edges, with 4 threads on a busy machine
(load average 45 on 32 cores):

| | Build time | Heap in total |
| --- | --- | --- |
| Inverse of the generated links | 12 s | |
| 7.9 million writes (100,000 operations/s for 310 s) | 6 s | 1.0 GiB |
| 46.5 million writes (590,000 operations/s for 310 s) | 32 s | 2.5 GiB |

## What the checks catch

`AnswerCheckerTest` runs the traffic on TinkerGraph, and again with lost writes, writes that apply after a refusal,
missing results and answers for the wrong key. On JanusGraph, the first run of 1,200 operations found 8 stale searches.

Limits without an order weaken two checks. Next to a hub, any count of flagged accounts from 0 to 20 is valid. A four-hop
neighborhood cannot be listed, so the checker searches for a path to each result, within a budget while the load runs. The
final checks have no budget, and replace an ambiguous count with an exact degree.

## The sender's CPU

At 8,000 operations/s on the busy machine, where most requests pay for their own system calls and wake-ups:

| Change | Generator cores | Notes |
| --- | --- | --- |
| Netty, TinkerPop's traversal builder and serializer | 0.68 | Building 13.5%, serializing 10%, checking 25% |
| Requests from byte templates, flush every 500 us instead of 250 | 0.46 | Not measured apart. Building and encoding fell from 30% to 9% of the samples |
| Four-hop search tries generated links first and lists the start's links once | 0.50 | No gain in CPU, against the guess. Answers over the budget fell from 102 to 13 of about 22,000 |

Against a stub server that answers 1 to everything, with the checker built for 200 million edges, the generator sent 150,000
operations/s on 3.3 cores with no failure. That includes the checks of writes and two-hop counts; the other checks end at
once on such an answer. All checks together took about 21 us per operation in the runs above, so the total at that rate is
an estimate: 5 to 6 cores. The stub run says nothing about latency, since the load average was 70.

Sending all requests of one tick over one connection would save most system calls. It was rejected, because it would also
batch the servers' reads in a way that real clients do not.
