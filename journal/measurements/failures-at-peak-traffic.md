# Failures at peak traffic

Do the [`peak` scenarios](../../docs/guarantees.md#at-peak-traffic) meet their limits? **No row has the three runs on a quiet host that the goal asks for.** Every figure is one run of a development build.
No run had a wrong answer, and no checked history a violation. A series is the highest p99 of each second from the event on, in ms.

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
