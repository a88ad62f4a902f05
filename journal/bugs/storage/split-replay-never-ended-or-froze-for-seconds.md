# A split's replay never ended and filled the disks, or froze the source for seconds

**Found by** an independent model that tested splits (cases `0.4.0-splits-5` and `0.4.0-splits-6`).

**How it showed.** With 20 MB/s of writes and round trips of 20 ms, the feed log grew by 19 MB/s until the disks were full. With batches of 10,000 edges, the source was frozen for 5 to 8 s.

**Cause.** The replay had no limit, and did not slow the writes. The source froze when 1,024 entries remained, each of up to 64 KiB, and the limit of 0.5 s did not cover their replay.

**Fix and cost.** See [the decision](../../decisions/split-replay-limits.md).

**Tests.** `SplitLoadTest`: `slowsTheWritesThatOutpaceTheReplay`, `unfreezesInsteadOfReplayingALargeCommit` and `cancelsBeforeTheLoggedWritesFillTheDiskOfAFollower`.
