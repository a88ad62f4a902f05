# A contended counter committed one increment at a time on a slow network

## Symptom and cause

With 20 ms added to each round trip, 64 clients reached 13 increments a second on release 0.3.0. A batch closed 25 ms after its start, and that
time included its timestamp and its first read. The queue then took 4,096 requests, each of which used a lock turn even after its deadline.

## Changes

A lane holds the lock for three round trips: the grant and the release, the timestamp, and the read. Every fixed duration in the queue assumed fast ones.
`SlowNetworkCounterTest` offers 6,000 increments in 6 simulated seconds, with a timeout of 10 s. Each row after the second takes one change out of it.
Cells are the p99 in ms, or in italics the increments that succeeded if some failed.

| Lanes; round trip in ms | 1; 20 | 4; 20 | 12; 20 | 24; 20 | 4; 60 |
| --- | --- | --- | --- | --- | --- |
| Before | *345* | *152* | *168* | *192* | *72* |
| All changes. A batch runs for 25 ms after its first read, or for as long as it waited for that | 212 | 425 | 921 | 1,688 | 1,324 |
| 64 requests per batch instead of 256 | 236 | 964 | 1,237 | 2,224 | *3,194* |
| A lane goes on without the lock after 500 ms, instead of asking again in the same position | 212 | 425 | 6,029 | 5,180 | 1,134 |
| The lock expires after 100 ms, instead of adapting | 212 | 425 | 921 | 1,688 | 3,553 |

A lane also remembers the vertex for two of its turns, instead of 200 ms. That changes nothing above; at 48 and 80 lanes it lowers the p99 from 4,812 and 5,657 ms to 3,098 and 5,049.

On real processes with one lane and 64 clients, one run each on a busy host: 254 increments a second at 31 per commit, against 13 at 1.0. Sixty-four separate counters reached 317 and 310,
so the clients' concurrency is now the limit there. Two front servers of two lanes, offered 1,000 a second for 15 s, committed all 15,000, the slowest in 1.0 s.

A request is refused at once if the queued requests of its group need over half of its remaining time. The other half is a margin, since a request
with under 500 ms left runs alone and would slow the queue further. With requests that share no batch, 95% of the refusals took under 75 ms.
Cancelled and expired requests leave the queue without a turn.

## Options that were not built

| Option | Why not |
| --- | --- |
| A lease in the lock request | A change of the wire format. The leader can learn the same from late releases, which a dead holder never sends |
| Doubling the lease at each expiry | A dead front server with four waiting lanes would stall the counter for 1.5 s instead of 0.4 |
| Refusing by the age of the oldest request | At 1,000 arrivals and 17 commits a second, minutes of work are queued before that age shows it |
| Refusing by the measured rate | After a quiet period it equals the arrival rate, so a burst would be refused although one batch takes it |
| Forwarding all requests of a vertex to one lane | The only way to a latency that is independent of the lane count. A queued request is a closure, so forwarding belongs before compilation |

## Idempotency keys

Such requests shared no batch, because a transaction does not read its own claims, and would apply two copies of one request. Now only a second request with the same key waits for the next batch, and
the claims are read in the batch's first round trip. With 4 lanes, 20 ms and every tenth request sent three times, all 7,200 succeed with a p99 of 1,079 ms, and each key is applied once.

## What remains

Latency is up to three round trips per contending lane: the p99 is 3.1 s with 48 lanes. Shortening a turn cannot change that order. The lock's holder would have to run the requests of the other lanes, which
needs their bytes and their responses to pass through the leader, since front servers do not call each other. Requests with a timeout under 500 ms still commit one per turn.
