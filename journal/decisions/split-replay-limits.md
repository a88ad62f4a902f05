# Limits of a split's replay

**Problem.** The replay sent one page of 512 KiB at a time, and counted its backlog in entries. Faster writes made it run until the disks were full, and large ones froze the source
for up to 8 s ([the bugs](../bugs/storage/split-replay-never-ended-or-froze-for-seconds.md)).

**Decision.** No format changes, so all of it works before the finalization.

| Rule | Where |
| --- | --- |
| A page has 16 to 512 KiB. It halves if a call takes 150 ms longer than its target's latency, and else doubles while over a quarter of it remains | `ReplayControl` |
| The source freezes when one page and at most 1,024 entries remain | `ReplayControl` |
| If more than a page is unreplayed 0.5 s after the freeze, the source unfreezes at once, and throttles | `TransferDriver` |
| If the backlog does not fall by an eighth of what is replayed in 2 s, the source throttles: writes get half of the replayed bytes, and pages grow to 2 MiB | `SplitThrottle` |
| A write below 8 KiB, with the rows that it rewrites, never waits. If the throttled backlog has no new minimum for 10 s, the split is cancelled | `ReplayControl` |
| The split is cancelled when a node of the source or a target has less free space than twice the log since `Begin`, also during the copy | `TransferDiskCheck` |

**Options that were not taken.**

- *Only cancel.* The busy partitions, which most need a split, would never get one.
- *Only pipeline the replay.* It raises the rate at which the replay loses, and guarantees nothing. It was not built.
- *Size pages by bytes alone.* A write of 30 bytes to a vertex of 2 MB costs the target as much as a large one, so 512 KiB of them outlast any freeze.
- *The feed's share of the disk,* which is the free space divided by the node's replicas. With 30 replicas it would cancel long copies beside ample space, and it sees only the leader's disk.

**What failed.** The fastest round as the baseline [kept the page at 16 KiB over long round trips](../bugs/storage/split-was-cancelled-without-end-over-long-round-trips.md).
The first throttle waited in `WriteQuota`, whose refusal is `OVERLOADED`. A prepare may wait only 200 ms, and front servers do not repeat that reason:
993 of 3,179 writes of `0.4.0-splits-6` failed. It now refuses as `WRONG_PARTITION`, which front servers of 0.4.0 already repeat until the request's timeout, also for a `g.tx()`.

**Results.** Single runs of the tester's scripts, on a host with a load average of 40 to 60 on 32 cores.

| Case | 0.4.0, from the tester's report | Now |
| --- | --- | --- |
| Batches of 10,000 edges (`splits-5`) | Frozen for 5.0 to 8.1 s; reads fail | Frozen for 199 ms, and for 348 ms in a run with the first throttle. No request fails; the slowest read takes 0.1 and 0.4 s |
| 20 MB/s with round trips of 20 ms (`splits-6`) | 1,087 MiB of log after 60 s, and no end | The split ends, and all 2,336 writes succeed. So do all 2,400 with disks of 1,200 MiB, on which 0.4.0 exited |

**Cost.** Large writes to the source are slowed to half of the replay's rate while it is throttled, and are sent again every 200 ms meanwhile. One whose timeout ends first fails as `RETRYABLE:`.
The call that carries the activation cannot be undone, so it keeps its own timeout of 2 s, after which the split is cancelled.
