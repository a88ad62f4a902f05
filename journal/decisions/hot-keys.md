# Hot keys

## Problem

One vertex must take 5,000 writes a second while it is read, and one counter 1,000 increments a second, both with p99
within 100 ms. A commit takes one replication round of a few milliseconds, so anything that serializes commits of one
key is limited to a few hundred a second.

## Blind writes

Two transactions conflict only where one writes what the other read. Adding an edge or overwriting a property reads only
the vertex's existence, and `mergeE` reads one (source, label, target) range, so none of them wait for each other.

The first run on a real cluster collapsed all the same: 77% of the requests failed and p99 was 23 s. The host was heavily
overloaded and the JVMs were cold, which started the stall, but the leader did not come out of it. It counted 16,947
recoveries and 155,009 refused reads, and used more than twice the CPU of its followers. The wrong guess had been that a
key has about 25 pending writes (5,000 a second for 5 ms); in a stall it has thousands. Reading the code gave three
feedback loops:

1. Each prepare and each read compared itself with every pending write of the vertex. The locks of a key now keep counts
   by kind of read and write, which answer the usual request without visiting any, and are ordered by timestamp.
2. A 50 ms timer resumed every blocked read so that it could check its deadline, and each repeated that comparison. The
   timer now resumes only the expired ones.
3. A read that was blocked for 400 ms timed out, and the router moved on to a follower. The coordinator then sent its
   one-way decisions to that follower, which dropped them, so more transactions waited 600 ms for recovery and more reads
   blocked. The decision now goes to the node that answered the prepare.

The three were fixed together, and the fast path of the front tier arrived at the same time, so their separate gains were
not measured. A cold cluster that is offered the full rate still stalls for several seconds, and then recovers.

## The counter

| Option | Assessment |
| --- | --- |
| Retry with backoff | Measured below |
| Queue at the leader | Measured below: fair, but still one increment per round |
| Combine a lane's queued requests in one transaction | Measured below: enough throughput, but lanes starve each other |
| Both (chosen) | Measured below |
| An increment mutation that the leader executes | Not built. It would scale to any number of lanes, but only for recognized query shapes, and Gremlin has several ways to write a counter. It also does not cover a check such as "debit if the balance allows" |

`ContendedWritesTest` offers 1,000 increments a second for 3 s through 12 lanes in the simulator. The times are simulated
and include no CPU. The other variants are one-line changes in `ContendedWrites`: `MAX_QUEUE_LENGTH = 0`,
`MAX_BATCH_SIZE = 1`, and a random vertex in each advisory lock.

| Variant | p50 ms | p99 ms |
| --- | --- | --- |
| Backoff only | 2,242 | 7,155 |
| Advisory lock only | 2,015 | 4,138 |
| Combining only | 100 | 1,504 |
| Both | 18 | 29 |

A batch plans its commit after every request, so that a later request cannot hide an earlier one's constraint violation
by overwriting the value. The lock is released right behind the prepare, and the next holder's read waits for that commit
at the leader, which overlaps its timestamp request with the replication.

Latency grows with the number of lanes that contend, by one round each. Requests with an idempotency key take the lock
but are not combined.

## Result

`bench hot-key` and `bench counter` on 3 front, 4 storage and 2 index processes, 10 s after a warm-up, three runs. The
host was busy (load average 40 to 48 on 32 cores). No request failed and no answer was wrong.

| Operation | Rate per second | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Write of the vertex | 5,000 | 6.2, 5.5, 5.8 | 15.9, 20.5, 16.9 |
| Read of the vertex | 1,000 | 8.0, 7.3, 7.5 | 18.8, 26.2, 18.6 |
| Increment | 1,000 | 7.9, 13.2, 11.2 | 16.4, 38.9, 23.0 |

An earlier run, on 3 storage nodes and with less warm-up, gave the counter a p99 of 59 ms.

## One lane per front server

Each lane took its own turn at the lock, of three round trips. With 20 ms per round trip and 1,000 increments a second, the simulated p99 was 3.1 s for 48 lanes.

| Option | Result |
| --- | --- |
| **A lane that finds the vertex contended returns the request, which runs again on the lane of the vertex's slot** | Chosen: 0.97 s for 12 front servers of 4 lanes. It costs one more attempt, and a request moves at most once |
| Skip the timestamp request of a batch, by using the lane's latest one | Not built. The read must still wait for the previous commit's replication, so a turn would take two round trips instead of three |
| Pass requests between front servers | Rejected: they never talk to each other |

A request that has had an unknown outcome stays on its lane, since the next one would not know of it. 48 front servers still take 3 s.
