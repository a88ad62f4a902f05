# Counting costs in the simulator

## Problem

A timed run needs a quiet host and minutes, so it can guide no edit and guard no commit. An added round trip or a doubled allocation was found
only at the next release's benchmark, if at all. The counts must be equal on every host, and a change that has nothing to do with them must
not fail their test, although it gives the simulator's seed another execution.

## Where a request enters

| Option | Result |
| --- | --- |
| At the executor, like the simulator's script workload | Not built. It misses decoding, the plan cache, admission and encoding, which the work on the request path changes most |
| At a copy of the dispatcher's steps | Not built. The copy would drift from the server |
| The production WebSocket handlers on an `EmbeddedChannel` | Chosen. A lane needed only `EventLoop` and `NodeRuntime` in place of their Netty classes |

The fallback runs on threads of its own, so a request that needs it ends the count with an error.

## Round trips

The front server's counter sees only reads: no timestamp, commit, replication or index pull. Counting its messages would take concurrent ones for
sequential ones. So requests are sent one at a time over links of 10 ms, and the latency is divided by 20 ms. That holds for any protocol.
It gives 3.0 for one hop, 4.0 for two hops with a filter, 5.0 for four hops and 4.2 to 5.3 for writes. A fraction is the share of requests with a further one.

## Variation

Each cell is one of the widest ranges of a count over seven seeds, or sixteen in the last row. There, key reads varied by at most 0.17, log bytes by 5,
round trips by 0.15 and the front servers' allocation by 0.9%, and every count of every seed was within the margins of the first.

| Method | Index allocation | Storage allocation | Messages |
| --- | --- | --- | --- |
| 200 ms after the last answer; one seed | `one_hop`, which uses no index, had 1,620 and 5,072 bytes: the deferred work of the writes before it | | |
| 2 s, less an idle period of equal length | `flag_card` 711 to 2,578; `recent_flags` 7,961 to 13,021 | `add_payment` 53,911 to 60,060 | `recent_flags` 3.38 to 3.97 |
| 4 s, and a warm-up in eight bursts of the mix | The whole mix 1,630 to 1,874. On a later commit, `recent_flags` 7,958 to 11,509 | `add_payment` 59,000 to 69,744 | `link_device` 13.54 to 13.87 |
| 4 s, and a burst of each search in the warm-up. Chosen | The whole mix 1,718 to 2,048 | `link_device` 55,382 to 57,666 | `by_phone` 3.18 to 3.50 |

An index node writes back every 2 s, and copies an index to its heap after four searches within a second. The rarest search did not always reach
that in the mix, so the copy counted as its cost. The high value of `add_payment` is not explained, and is why the storage tier has a margin of 25%.

A delay of one round trip and an array of 2,000 bytes in each read, added as a trial, raised `one_hop` from 3.02 to 4.02 round trips and from 24,439 to 26,690 bytes,
and the command failed.

## Allocation

The optimizing compiler removes allocations once it has compiled a method, which depends on the host's speed. The count therefore runs in a JVM of its own with
`-XX:TieredStopAtLevel=1`. With ten times the compilation thresholds, the allocated bytes of one seed differed by about 0.1%, and no other count differed.
The figures are upper bounds of what a warm node allocates. What the simulated files and stores allocate to keep written data is left out.
