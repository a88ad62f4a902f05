# The read protocol: no resends, late results and bounded waits

## Problem

In 0.1.0 a batch that took 400 ms pointed the router at a follower, and each of its reads was then sent again alone. A read that had to
wait was refused as `Deferred` and cost a second round trip. Reads for a partition without a leader were retried for 30 s and filled
the admission limit. On 120 machines, losing one storage node of 60 failed nearly every request for 7 s. One query that paged many
supernodes at once failed 66,096 of 90,000 other requests.

## Telling a slow replica from a dead one

| Option | Verdict |
| --- | --- |
| A timeout per call | Cannot tell a backlog from a failure, which was the defect |
| Silence of the connection | Other loops keep the connection of a stalled loop busy |
| The replica sends an empty response while it holds a read | Needs a timer per call, and a background read can wait in the queue before any handler sees it |
| **The caller probes a partition's loop when it hears nothing for 100 ms** | Chosen. The probe is served ahead of reads. It also detects the recovery, and measures slow replicas |

Silence is counted in timer ticks, so that a front server's own pause does not make every replica unreachable. The simulator now fails a
streaming call that has lost a message, as TCP would.

## Windows

The plan had the replica grant a window. It does not know how many lanes share it, so each lane derives its own from the reported queue
delay. The plan also failed a read after 100 ms in the front server's queue. A cold JVM exceeds that without being overloaded, and
admission control refuses earlier and more cheaply, so the limit is 500 ms.

**The first version sustained an overload.** One timer checked the deadline of every waiting read each 25 ms, and the wait for a window was
reported only if the replica had a queue too. One cold lane at 6,000 operations a second built a backlog of 12,000 requests that
admission control did not see. Each row is one run of 55 s after 35 s of warm-up, on a host with a load of 60 to 110 on 32 cores:

| Version | The timer's share of the lane | Failed requests | Of these, timeouts at 5 s |
| --- | --- | --- | --- |
| Visit every read | 23% | 80,198 | 22,574 |
| Visit a call when its earliest deadline is due, and report the wait | 0.4% | 5,708 | 0 |

In the second run, one of the three storage nodes was later paused for 5 s, and 95 requests were refused despite the client's three retries.
Then another was killed, and no request failed.

## Outages

Refusing every read of an unavailable partition needs a separate way to notice its return, and a client with one request would be refused
by stale knowledge. So 16 reads still wait and serve as the probes. Writes that read nothing had the same fault, and get the same rule.

## Byte limits

A result covers a prefix of its keys, possibly none, and the front server asks again for the rest. That one rule bounds a read, a response
and the work of a batch. A frontier that has received 8 MiB gets empty first pages for its remaining lists.

The query of the first paragraph now returns its count after 3.1 s. In one run on a host with a load of 170, which also had the new executor
and storage engine, 128 of 90,000 other requests failed.

## CPU

The shares are of the Java samples of one process at 6,000 operations a second, from one profile before and one after.

| Change | Before | After |
| --- | --- | --- |
| The storage node's template cache is a hash map. The direct-mapped one kept compiling a template of the benchmark again | 6.6% | 2.3% |
| The front server caches encoded templates | 3.0% | 1.4% |
| A read's keys are chained by partition, not sorted (a loop over reads of 1 to 31 keys on 12 partitions, three runs) | 325 to 398 ns | 120 to 190 ns |
| An edge's properties decode into an array, not a hash map (a loop over edges with two properties, three runs) | 99 to 113 ns, 305 bytes | 62 to 75 ns, 209 bytes |

Back-references cut a repeated read's header from 9 bytes plus its template to 2, and a filter's result is a bit per key. Neither was
timed by itself.

On 30 machines a read has 2.2 keys per partition, and 3% of a lane waits for the parts of a response to be loaded from memory. We tried a short
loop that loads them ahead, and choosing a call's replica once in place of twice. Two front servers ran side by side on 24 partitions, one with
both changes and the key chains, and one with none. They took 148, 141 and 129 us of lane per request against 148, 139 and 129, so the two
changes were dropped.

Not built:

- **Packed id columns.** The executor wraps each neighbor in a value, so the ids would become objects one step later. Decoding all results takes
  5% of a lane, spread over first accesses to memory that has left the cache.
- **One timestamp round for all lanes.** The rounds of a node's lanes already share frames, so it would save only small messages and add a
  hand-over between threads to every request.
