# `since` omitted transactions, or refused a time that the feed had

**Found by** three model testers (`0.4.0-user-4`, `0.4.0-feed-5`, `0.4.0-feed-11`).

**How it showed.** With one storage clock 60 s behind, `changes tail --since` printed 0 of 200 lines and exited with 0. It also omitted a write that had run for 14 s, and refused earlier times after the split of an idle partition.

**Cause.** A seek compared the time with marks of each leader's clock, and assumed that a commit's position and its front server's time differ by under 5 s. A split's target dated its first mark at the split.

**Fix.** The [commit history](../../decisions/commit-history.md) converts the time into a timestamp, and `commit_time` is the inverse. Only the start of each log decides a refusal. Before the finalization the marks remain, now by the majority clock,
which fixes the first case only.

**Cost.** See the decision.

**Tests.** `RestoreToTimeTest.restoresAndSeeksEveryTimeExactly` and `seeksAnEarlierTimeAfterTheSourceOfAnIdleSplitIsDeleted`; `CommitHistoryTest`; the deliberate bugs `commit-time-trust-own-clock` and `commit-time-follow-clock-back`.

The script of the slow write now passes because that write's `commit_time` precedes its `since`. The property test is as strict: a time before the request gives the write, and the lines of `since` equal those of `earliest` from there.
