# With long round trips, every attempt of a split was cancelled

**Found by** a model tester of [the replay's limits](../../decisions/split-replay-limits.md), which caused it. No release had it.

**How it showed.** With round trips of 160 ms and 180 KB/s of small writes, each attempt was cancelled after 15 s, and a write to a vertex of 10 KB waited over 9 s. Release 0.4.0 ended that split in 10 s.

**Cause.** The page halved when a round took 150 ms longer than the fastest one. A call without batches needs no Raft round, and a target on the source's node saves a round trip,
so every ordinary round counted as slow, and the page stayed at 16 KiB. Small writes then added to the throttle's debt without a bound, which stopped large ones.

**Fix.**

- `ReplayControl` keeps a latency per target, from calls with batches. A slower call with the smallest page raises it, up to 1 s, so the page also recovers if the network slows during the split.
- The page grows to four times the backlog, since the last one has the writes of several rounds.
- With such round trips, the freeze's 0.5 s end before any page is applied. The last page but one therefore gets the latency and 150 ms. This came from reading the code, not from a run.
- Small writes leave large ones at least a sixteenth of the replay.

A baseline from only the rounds that reach every target was not built: one busy vertex gives no such round.

**Cost.** A freeze that is undone may last 150 ms and the latency longer. Where 16 KiB are slow to apply, that counts as latency, so the last page may have 32 KiB.
Small writes above 15/16 of the replay's rate now cancel the split if large ones are also waiting.

**Result.** The tester's script ends at the first attempt in 3 of 3 runs. The source is frozen for 1.2 s, and the slowest write to the large vertex takes 0.2, 0.5 and 1.3 s.

**Tests.** `SplitLoadTest.convergesAtTheFirstAttemptWithLongRoundTrips` and `SplitThrottleTest`.
