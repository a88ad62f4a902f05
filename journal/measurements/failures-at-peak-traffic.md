# Failures at peak traffic

Do the [`peak` scenarios](../../docs/guarantees.md#at-peak-traffic) meet their limits? **No row has the three runs on a quiet host that the goal asks for.** Every figure is one run of a development build.
No run had a wrong answer or a violation in its history. A series is the highest p99 of each second from the event on, in ms.

## A quiet host

32 cores; 4 front, 6 storage and 4 index nodes in three zones; 2 million edges; no front cache. `d9440949` with `--capacity 60000`, which is 87% of its measured 68,906/s, so the traffic was 42,000/s. The p99 without a fault was about 15 ms.

| Scenario | Result | Limits |
| --- | --- | --- |
| `peak_kill_storage` | No retry; 150, 17, 11, 11 | Met |
| `peak_pause_metadata` | No retry; 1,106, 268, 13, 14. At the resume: 28, 32, 17, 28 | **Missed:** no ten normal seconds in a row, probably after the resume |
| `peak_full_restart` | Every `/health` was 200 about 22 s after the kill. No request failed from then on | Met |
| `peak_overload` | 70% of the capacity within 100 ms; 60% still failed 4 s after the overload | **Missed**, before the [changes to admission](../decisions/backlog-allowance.md#three-times-the-capacity) |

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

`peak_rolling_index` has not run.

## What limits the rest

- A paused leader is replaced after 0.45 to 0.6 s. The second slow second is the backlog.
- A node that returns gets its leaderships back one at a time, 3 to 9 s after a resume. Each transfer leaves its partition without a leader for about 10 ms, and clients retry after 5, 10 and 20 ms. On the quiet host that
  second's p99 was 25 to 28 ms, about twice the usual, and so at the edge of normal. Shorter delays between the first retries were not tried.
- After a kill of all nodes, storage replayed its logs for 10 to 13 s on the shared cores before a partition had a leader.
