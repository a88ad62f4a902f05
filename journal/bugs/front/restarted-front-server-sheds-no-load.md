# A restarted front server shed no load, and answered every request too late

## Cause

[Admission](../../decisions/front-admission.md) ignored queue delay for a lane's first 100,000 requests, unless over 4,096 were in progress. Every request older than 1 s was left
out of that count, as if it waited for a partition. So a new lane with under 4,096 arrivals a second never shed.

## The cold phase ends by delay

A cold lane keeps its backlog while it would finish it within 2 s, at the rate at which requests have ended since the backlog began. Otherwise it sheds at once, and is
treated as warm from then on. In the queue model of `AdmissionControlTest`, which has no 1 s rule, the longest delay in ms, and the delay after 7 s:

| Offered; served per ms | 2; 1 | 3; 1 | 10; 1 | 6; 2 |
| --- | --- | --- | --- | --- |
| Before | 3,500; 3,500 | 4,240; 3,011 | 4,968; 2,111 | 2,411; 1,535 |
| The rate is measured for at least 500 ms, and shedding starts with the next window | 2,062; 104 | 2,416; 107 | 4,968; 117 | 2,211; 64 |
| Chosen: the rate includes a credit of 128 requests, and shedding starts at once | 2,109; 104 | 2,246; 107 | 2,884; 117 | 2,129; 64 |

Not built: a bound on the age of the oldest request, which at three times the capacity reaches 2 s only when 6 s of work are queued; and no cold phase at all,
which failed hundreds of requests per restart when it was last measured.

## Which old requests count

A request leaves the count when its age exceeds what queues explain: eight times the recent queue delay, plus 1 s. While calls of the lane wait for a leader, or for a replica that
ignores a probe, the 1 s is 30 ms. Before, such requests counted for a whole second, and could fill a lowered limit.

A mark on each waiting request would be exact, but needs a hook in every read, commit and search path. A threshold from the usual duration alone cannot tell an outage from a
queue that reports no delay, such as a log's. The cost of the chosen rule is that, during an outage, such a queue is bounded only by the limit on stalled requests.

## Result

A new lane with one storage loop per node and without the optimizing compiler, offered 3,500 two-hop reads a second for 15 s. On a busy host:

| | Capacity per second | Answers within 1 s, per second after the fifth | Slowest response |
| --- | --- | --- | --- |
| Release 0.3.0 | 1,801 | 0 | 5.3 s |
| Both changes, two runs | 1,522; 2,015 | 1,333 to 2,385; 2,171 to 2,912 | 1.3 s; 2.2 s |

The two were not run separately on real processes, and the rule for outages has only simulated tests. A closed connection already cancelled its requests; only the
[queue of a contended vertex](../transaction/counter-commits-one-increment-at-a-time.md) went on with them.
