# Failures on starved processors

Found in the project's own journal, and tried again on a shared 32-core host. Each figure is from one run. The write gap and the cold start are **open**.

## The write gap in `bench stress`

**Symptom.** With seven nodes of 512 MiB on three busy cores, a front server completed no small write for 11.4 and 14.0 s.

| Cores | Load average of the host | Longest gap | Small writes that failed |
| --- | --- | --- | --- |
| 3 | 60 | 5.1 s | 1 of 1,357 |
| 2 | 55 | 4.6 s | 0 of 1,173 |
| 2, with ten busy loops | 65 | 12.0 s | 8 of 433 |
| The same, after the fix below | 60 | 12.8 s | 4 of 410 |

**Causes.** We recorded each thread's scheduler times, the collector's log and stack samples. With the busy loops, an event loop gets 4 to 11% of a core, so a task of 100 ms blocks it for a second or more.

| Cause | State |
| --- | --- |
| The heavy queries fill a front server's heap faster than its starved collector marks it. The full collection needs about 0.8 s of processor time, and took 4.0 to 5.7 s | Open. The last run's gap was one such pause of 4.4 s, after 9 s in which the lane ran for about 0.5 s |
| A timestamp round discarded responses after its timeout of 0.15 to 1 s, so every round failed although all replicas responded. Three of the eight failures were "no confirmed leader" | Fixed |
| A replica that misses its probes for 0.35 s counts as unreachable, and reads are refused after 1.2 s | Kept, since the same limits end a real outage |

**Fix.** A round that has timed out starts the next one as before, but its calls stay open for 3 s, and the first confirmed grant counts. Any round that began after its callers arrived is valid,
however late it ends. One small write still got that error in the last run, which also had six elections. **The gap did not shrink**, and we know no way to bound it at such a share of a core.

**Cost.** One timer per round.

**Tests.** `TimestampClientTest.acceptsResponsesThatArriveAfterTheTimeoutOfTheirRound`, which failed before the fix. `verification/known-issues/stress_write_gap.sh` shows the gap. It now starts the busy loops
itself, since it passed without them.

## Load directly after a cold start

Seven nodes with 4 million edges on 8 cores were offered 3,000 operations/s for 20 s. When warm, they complete about 25,000/s.

| Start | Failed of 60,000 | Last failure after |
| --- | --- | --- |
| Default warm-up, traffic once `cluster start` has returned | 0 | |
| Default warm-up, traffic from the first successful read | 35,956 | 16 s |
| `--warm-up=0`, with the generator on the same and on other cores | 18,064; 7,710 | 10 s; 7 s |
| `--warm-up=0` and `-XX:TieredStopAtLevel=1` | 0 | |

**Cause.** The cores are saturated by compilers and by code that still collects profiles, as the last row shows. All failures were timeouts or `RETRYABLE:`, and no answer was wrong.

**Failed attempt.** Without the optimizing compiler, the cluster completed only 7,700/s. Keeping the port closed until the nodes are warm would refuse all traffic for longer; see [warm-up](../../decisions/warm-up.md#after-a-full-stop).

**Test.** `verification/known-issues/load_after_cold_start.sh`.

## Not reproduced

On the same cluster, unless stated.

| Record | Attempt | Result |
| --- | --- | --- |
| `export` fails 0.2% of the requests | Three exports in a row beside 3,000/s for 45 s | No failure. p99 of traversals went from 30 to 40 ms. The record had 200 million edges, on a host that lost 3.7 cores |
| Reads starve at a hot leader | `--hot-key-percent 100`, with all storage nodes on one core | At 15,000 and 30,000/s, 27 and 23% of the traversals completed, and 66 and 79% of the writes. The rest were refused. Writes are preferred, but reads did not stop |
| | `bench hot-key` with 1,000 reads/s, on that core | At 20,000 and 60,000 writes/s, 69 and 16% of the reads completed, and 23 and 8% of the writes |
| On 120 machines throughput decays, and neither the generators nor `index verify` finish after faults | 40,000/s for 150 s. A storage and an index node were killed and restarted, and a storage node and a front server paused | 27,000/s at first, 13,700 at the worst, and 25,500 at the end. The generator ended on time without a wrong answer, and `index verify` was clean after 3 s. One host says nothing about 120 |
| A trim of the native heap fails requests | `jcmd System.trim_native_heap` on each storage node beside 6,000/s | Trims of 26 to 78 MiB failed nothing, and the slowest traversal took 78 ms. No node trimmed by itself. The record's node released gigabytes of its 16, and no run of that size was made |
| | `slow_rebuild` | One trim of 625 MiB, after its clients had stopped, caused no election |
| Requests fail in a rolling restart | `bench restart --driver stock` at 1,000/s on 8 cores, at a load average of 80 to 190 | 143,553 of 170,000 failed, nearly all by timeout. The p99 was 5 s from the first second, so the run shows overload and says nothing about restarts. 113 requests lost their connection |

The second rebuild of `slow_rebuild` has no result. Its writes took 15 minutes and ended with an error, which the runner prints only after it has checked the history;
the run was stopped before that. An earlier run exhausted the runner's heap of 3 GiB after 12 minutes. No storage node logged an error or an election in the later run.
