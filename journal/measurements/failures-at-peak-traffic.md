# Failures at peak traffic

Do the [`peak` scenarios](../../docs/guarantees.md#at-peak-traffic) meet their limits? **No row has the three runs on a quiet host that the goal asks for,** nor three on the release's last code.
No run had a wrong answer, and no checked history a violation. A series is the highest p99 of each second from the event on, in ms.

## After the last fixes

The shape, cores and rate are those of the next section. The host's other cores had load averages of 30 to 150, and shared the disk. **The capacity was not searched again,** and 26,044/s is probably under 70% of today's:
the overload completed twice the assumed capacity within 100 ms. The p99 without a fault was about 15 ms.

| Build | Adds |
| --- | --- |
| A, `6acb2fd7` | [Reads wait during an election](../bugs/transaction/reads-refused-during-an-election.md) |
| B, about `414ab3fd` | [A longer first backlog](../decisions/cold-start-retry-storm.md#the-first-traffic-of-a-warm-cluster) |
| C, `ed77152c` | Short delays between retries |
| D, `59cbc4fb` | Commits keep their doubling delays |
| E, `6f7f00f3` | Replicated filters as a default, and the shedding of old reads; the release's code |

| Scenario | Met | Missed | Figures |
| --- | --- | --- | --- |
| `peak_pause_storage` | A, C, D, E | C | No retry in any run. The miss was one second of 61 ms for writes, with a sync of 40 ms |
| `peak_pause_metadata` | C, C, D | B, E | No retry; back in 1 to 2 s after the pause. B had 71 ms in the second of a leadership transfer, and E 83 ms for writes, with a sync of 59 ms |
| `peak_pause_index` | E | B, C, C, D | No retry, and no effect in the pause's own second. C's misses had syncs of 66 to 146 ms, D's had 5% of the time stolen, and B's was one second of 41 ms |
| `peak_kill_storage` | D, E | | Back in 1 s |
| `peak_kill_metadata`, `peak_kill_index` | D | | Back in 1 s and 0 s |
| `peak_kill_front` | E | | 29 open writes had an unknown outcome, and nothing else failed |
| `peak_zone` | E | | 100 open writes; back in 1 s. None failed at the return, whose p99 was up to 90 ms |
| `peak_rolling_index` | A, E | | None failed; 2 s and 1 s in a row outside the limits |
| `peak_rolling_storage` | | E | No retry; **3 s** in a row outside the limits, and at most 44 ms |
| `peak_rolling_front` | | B | None failed, after 7,126 retries; **21 s** in a row outside the limits, mostly at 21 to 33 |
| `peak_full_restart` | A, E | | None failed once every `/health` was 200. Before that, requests failed for 16 s on A and **26 s** on E; whether the filters or the busier host cost the difference is unknown |
| `peak_overload` | E | | 203% of the assumed capacity within 100 ms; back in 1 s |
| `peak_counter` | B | | None of 20,000 increments failed or was lost; their p99 was 377 ms |
| `peak_reboot` | A | | None failed from 5 s after the reboot |

At `2aee3591`, with 2 + 3 + 2 nodes on 7 cores, `node_partitions` and `second_restart` passed once. `node_failures` met the 28 limits of its first seven cases; the run's time limit ended it before the pause of a front server.

- **The slow syncs came from outside the cluster.** A separate probe saw them too, often 5 s apart, which is the period of the kernel's write-back. From D on, each run began with `sync`, and they became rarer.
- **I was wrong that the warm-up's CPU time causes the misses of rolling restarts.** Before these fixes, the p99 was 14 to 18 ms while a storage node warmed up on 3.3 cores of a calm host. Its slow seconds were those of the catch-up,
  and of its first leaderships, which coincide with the next node's stop. That run had 4 s in a row outside the limits. So the warm-up got no lower priority.
- **Two of three front servers carry 105% of their share of the capacity,** which alone probably takes the p99 to its limit. A fourth front server was not tried.
- **Retries after a leadership transfer.** The delays doubled from 5 ms, so a simulated call resumed 30 to 61 ms after a transfer of 8 to 38 ms. It now retries every 5 ms for 40 ms, and resumes within 15 ms.
  The resume's second had 72 and 91 ms before, and 25 to 61 after; the runs were not alternated. I first applied this to commits too. `CongestedPartitionTest` then had 3,494 commits against its limit of 3,500, so they keep the old delays.

## Before those fixes, on 14 reserved cores

`4f044d2f` with 3 front, 6 storage and 3 index nodes in three zones, heaps of 700 MiB, 1 million edges and no front cache. The fault runner shared their cores. One search of `bench capacity`, at `248ab52c`, gave 37,205/s, although single trials
passed at up to 55,498/s. So the traffic was 26,044/s, with a p99 of 15 to 18 ms. **The disk was shared** with test suites, which wrote hundreds of MB/s. Each run of a row had a new cluster.

| Scenario | Met | Failed requests | Seconds until the p99 was back | The event's second, ms |
| --- | --- | --- | --- | --- |
| `peak_kill_storage` | 3 of 3 | None | 1; 1; 1 | 127; 144; 189 |
| `peak_kill_metadata` | 3 of 3 | None | 1; 1; 1 | 215; 164; 223 |
| `peak_kill_front` | 3 of 3 | 48; 46; 41 open writes, and none later | 0; 0; 0 | 21; 18; 23 |
| `peak_pause_index` | **2 of 3** | None | 0; 0; 0. At the resume: **missed**; 0; 0 | 15; 16; 16 |
| `peak_pause_storage` | **2 of 3** | 0; 0; **2**, after 1,002; 451; 1,088 retries | 1; 1; 2. At the resume: 1; 1; 1 | 852; 844; 913 |
| `peak_pause_metadata` | **1 of 3** | None | **Missed**; 2; 2. At the resume: 1; **missed**; 0 | 864; 934; 946 |
| `peak_kill_index` | 1 of 1 | None | 0 | 15 |
| `peak_zone`, at 18,603/s | 1 of 1 | 96 open writes; none at the return, whose p99 was up to 221 for 27 s | 1 | 0.5% failed |
| `peak_overload` | 1 of 1 | 164% of the capacity completed within 100 ms | 1 | |
| `peak_rolling_storage` | **0 of 1** | None | **6 s** in a row outside the limits, at 21 to 30 | At most 83 |
| `peak_rolling_front` | **0 of 1** | None, after 7,244 retries | **34 s** in a row outside the limits | At most 190 |
| `peak_full_restart` | 1 of 1 | About 430,000 in the 19 s after the kill; none once every `/health` was 200 | | 25 to 129 for 12 s after that |

`peak_rolling_index`, `peak_reboot` and `peak_counter` did not run on this code. The time limit of the third cluster ended it before the history of `peak_pause_metadata` was checked; the benchmark's answers were.

- **The failed requests of `peak_pause_storage` are a defect.** All front servers refused reads as unavailable 0.50 s after the pause, 30 to 55 ms before the elections ended. Each had one lane with 8,700 requests/s, so its limit of 4,096 waiting reads
  is the probable cause; the budget for resent reads would give the same error. At 16,800/s there was no retry. A higher limit was not tried.
- The first cluster's two misses were single seconds, 5 to 11 s after the event, that delayed mostly writes: 137 ms for writes and 26 for searches, or 63 and 11. Such seconds also occur without a fault. In the other clusters a separate probe
  saw syncs of 44 to 69 ms in them; it did not run in the first.
- The second cluster's miss came while other processes used the reserved cores. Its p99 had risen 14 s before the resume.
- Another process took 4 to 5 of the reserved cores in the worst seconds of `peak_rolling_front`. Without it, the p99 was still 19 to 24 ms, so the row would probably have missed its limit anyway.
- During a rolling restart of storage nodes, the p99 rises by 3 to 10 ms while a node warms up on about four of the same cores. A front server's warm-up has the same effect, so the shared cores are the probable cause. It was not isolated.
- The first traffic after the load had 73,982 and 73,127 retries in two of the five clusters, and none in the others. In the first of those, every warm-up had ended, and the front servers shed load for 3 s. No request failed after those seconds.

Of the older scenarios, each ran once at `248ab52c` on those cores, beside one other such cluster. `node_partitions` and `second_restart` passed. `node_failures` met 31 of its 32 limits: 4 s after a front server's kill, one second had a write p99 of 80 ms,
within a second of a sync of 57 ms. The reproductions of the cold front server, the counter and the single reboot passed once each, on shared cores.

The remaining sections have single runs of earlier development builds.

## A quiet host

32 cores; 4 front, 6 storage and 4 index nodes in three zones; 2 million edges; no front cache. `d9440949` with `--capacity 60000`, which is 87% of its measured 68,906/s, so the traffic was 42,000/s. The p99 without a fault was about 15 ms.

| Scenario | Result | Limits |
| --- | --- | --- |
| `peak_kill_storage` | No retry; 150, 17, 11, 11 | Met |
| `peak_pause_metadata` | No retry; 1,106, 268, 13, 14. At the resume: 28, 32, 17, 28 | **Missed:** no ten normal seconds in a row, probably after the resume |
| `peak_full_restart` | Every `/health` was 200 about 22 s after the kill. No request failed from then on | Met |
| `peak_overload` | 70% of the capacity within 100 ms; 60% still failed 4 s after the overload | **Missed**, before the [changes to admission](../decisions/backlog-allowance.md#three-times-the-capacity) |

## A host of the same kind, with the front cache

`7261070d` with `--front-cache-percent=30` and again 42,000/s; such a build measured a capacity of 57,238/s. Without a fault the p99 was 15 to 22 ms, close to the limit of 20. Three clusters ran the rows in this order.
The first lost about a tenth of its processor time to the hypervisor, the second 0.2% and the third 0.9%.

| Cluster | Scenario | Result | Limits |
| --- | --- | --- | --- |
| 1 | The first traffic after the load | 172,070 retries, 5,445 failed | None |
| | `peak_overload` | 146% of the capacity within 100 ms; back in 1 s | Met |
| | `peak_pause_metadata` | No retry; 1,376, 659, 31, 36, and then 21 to 42 | **p99 missed**, also at the resume |
| | `peak_zone` | 88 writes on the killed connections, 0.3% of that second; then 16, 15, 15. None failed at the return, whose p99 was 393, 399, 102, 57 | Met |
| | `peak_pause_index` | No retry; 41 to 118 for 13 s | **p99 missed**; whether through the pause or the stolen time is unknown |
| 2 | The first traffic after the load | 42,395 retries, none failed | None |
| | `peak_rolling_front` | 12,582 retries, none failed; 2 s outside the limits | Met |
| | `peak_kill_metadata` | No retry; 274, 21, 17, 16 | **p99 missed** by one second of 47 ms, 9 s after the kill |
| | `peak_rolling_index` | No retry; 1 s outside the limits | Met |
| 3 | `peak_reboot` | 21 to 61% failed for 5 s, and then none | Met |
| | `peak_rolling_storage` | No retry; 19 s in a row outside the limits, mostly at 25 to 50, and at most 139 | **p99 missed** |

The third cluster's time limit ended it during `index verify`, so the history of the last row was not checked. The benchmark's answers were.
That row's p99 rose in the middle of each restart and fell toward its end. The restarted node's warm-up on the same cores and its catch-up are the suspects; neither was isolated.

## Eight shared cores

Three storage nodes, 500,000 edges, and other work on the host. Without a fault, the p99 of a second was 15 to 70 ms, so these runs show failures and the length of an outage, but cannot test a limit on the p99.
All of them that test one missed it at times, through single seconds long after the event.

| Scenario | Rate per second | Failed | Series |
| --- | --- | --- | --- |
| `peak_pause_storage`, with the front cache | 9,800 | None | 901, 29, 24, 22 |
| `peak_kill_metadata`, with the front cache | 9,800 | None | 209, 28, 23, 27 |
| `peak_pause_metadata`, with three lanes per front server | 12,600 | None, after 337 retries | 1,581, 922, 131, 29 |
| `peak_pause_index` | 8,400 | None | 30, 29, 28, 26 |
| `peak_kill_index` | 7,000 | None | 19, 21, 23, 21 |
| `peak_zone` | 5,000 | 39 writes on the killed front server's connections; none at the return | 0.8% failed, 23, 29, 17 |
| `peak_rolling_storage` | 7,000 | None | At most 81 |
| `peak_rolling_front`, with the front cache | 9,800 | **1,373**, while one lane had all traffic beside the other server's warm-up | |
| `peak_overload` | 54,000 | | 132% and 153% of the capacity within 100 ms; back in 1 s |
| `peak_counter`, 200,000 edges | 1,400, and 1,000 increments | None of 20,000 increments | Their p99 was 281 |
| `peak_reboot` | 9,800 | None from 5 s after the reboot | |

Of the older scenarios, `second_restart` passed there. `node_failures` met 31 of its 32 limits: after a storage node's kill, the writes' p99 had no ten normal seconds in a row. `node_partitions` has not run.

## What limits the rest

- A paused leader is replaced after 0.45 to 0.6 s. The second slow second is the backlog.
- A node that returns gets its leaderships back one at a time, 3 to 9 s after a resume. Each transfer leaves its partition without a leader for about 10 ms, and clients retry after 5, 10 and 20 ms. On the quiet host that
  second's p99 was 25 to 28 ms, about twice the usual, and so at the edge of normal. Shorter delays between the first retries were not tried.
- After a kill of all nodes, storage replayed its logs for 10 to 13 s on the shared cores before a partition had a leader.
