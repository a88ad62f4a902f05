# Two tests got a read outage on starved cores

**Found by** two CI runs at a load average of 100 to 150, while jobs of a higher priority used half of the cores. Each test fork is pinned to four cores, and cannot leave them.

**Symptom.** `ConcurrentUpsertTest` and `TieOrderTest` each failed once, without an injected fault, with `RETRYABLE: Partition=N is unavailable: none of its replicas serves reads; unreachable nodes=[storage1]`.
Their node logs were deleted, so the cause below is inferred from a reproduction.

**Cause.** A leader that has stalled twice in 10 s gets [a longer election timeout](../../decisions/raft-core.md), by up to 6 s. A read waits only for 0.35 s of silence and 1.2 s more.
A third stall of about 1.6 s therefore fails the read before a follower campaigns. Both limits are documented, and older than the suspected changes.

**Comparison.** Clusters of `6d8f7d51` and `6b9c1acd` ran at the same time on the same four cores of a busy host, each with the tests' layout and JVM options. The clients sent sorts, multi-key reads and writes, and only the reads during pauses.

| Condition | `6d8f7d51` | `6b9c1acd` |
| --- | --- | --- |
| 0 to 12 clients in turns, 48 s | No error; at most 0.33 s | No error; at most 0.34 s |
| One storage node paused for 3 s, three trials | No error; at most 0.68 s | No error; at most 0.67 s |
| The same after two pauses of 0.4 s | A read outage in 1 of 3 trials | In 0 of 3 |
| The same after pauses of 0.3, 0.3, 0.9 and 0.9 s | A read outage in 2 of 3 trials, and no metadata leader in the other | A read outage in 3 of 3 |
| Four busy processes on the cores, and the clusters at nice 0 to 19, in 13 periods of 15 s | 2 read outages and 8 other `RETRYABLE` errors in 2,161 requests | 0 and 2 in 2,876 |

In the two trials of the fourth row in which both clusters had the outage, they began within 15 ms of each other.

**Wrong guesses.**

- A lost wake-up, or a frame left in a buffer, after the [changes to threads](../../decisions/threads-and-ticks.md). A review of the moves of loops, timers, direct writes and ticks found neither.
  The tests' storage nodes have one data loop, so their thread count never changes. With three data loops, 37,582 requests in 240 s had no error and took at most 0.91 s.
  The nodes went from three threads to one in both runs, but only one node added threads again. No run had TLS, or a load that is known to activate ticks.
- Stable timestamps, or the deactivation of a silent voter. Failover took equally long in both versions, and deactivation needs 30 s of silence.

**Fix.** At first none: CI was to have cores of its own. But a starved production host has the same refusal. A read now waits up to 6 s longer, as the followers do, while a majority of the
replicas responds and another is silent on an open connection. A timestamp request does the same. A dead process closes its connections, and a lost majority cannot elect, so both still fail after 1.2 s.
The limit of 4,096 waiting reads per lane bounds the memory. `ReadRoutingTest.waitsForALeaderThatStallsRepeatedly` got both refusals without the fix.

**Rejected.** Waiting while a follower names a leader, since a follower names the old one throughout its pre-votes.
