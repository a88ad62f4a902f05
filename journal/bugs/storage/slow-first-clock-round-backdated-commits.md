# A slow first round of clock reports backdated commits

Found by a model tester of this release's changes (t-last-2). A regression of the [commit history](../../decisions/commit-history.md); no release has it.

- **How it showed:** After a restart of all storage nodes on a busy machine, with correct clocks, `commit_time` preceded the request by up to 196 ms, so `since` omitted writes (3 of 3 runs).
- **Cause:** `TrackedClock` started at the lower bound of its first round, which is early by the delay of the responses.
- **Fix:** It starts at the node's own wall clock, clamped to the bounds. If that clock is wrong, the error is still up to one round.
- **Test:** `CommitHistoryTest.datesTimestampsByItsOwnClockIfTheFirstReportsAreSlow`, which was 200 ms early without the fix.
