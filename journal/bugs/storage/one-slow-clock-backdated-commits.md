# One slow clock backdated commits while another node was down

**Found by** a model tester, in the new [commit history](../../decisions/commit-history.md).

**How it showed.** With one of three clocks 600 s behind and another node down, commits were dated up to 600 s early after a restart, or after the feed was turned on. A restore included later transactions, and `since` omitted them.

**Cause.** A metadata replica without an offset took the lower bound of the majority clock, however far the upper one was.

**Fix.** Beside a silent node it takes its first offset only from bounds within 0.25 s. The samples wait, and are dated once the node is back. Taking the upper bound would have the same fault for a fast clock.

**Cost.** In that state the feed and `backup create` fail as retryable until the node returns or is decommissioned, or the clock is corrected. That includes a fast clock, for which the lower bound was right. Writes continue.

The tester's script now passes with restarts. With a late feed it ends at that refusal of `backup create`, which it does not expect; the test below has that case.

**Test.** `CommitHistoryTest.datesNothingByOneSlowClockWhileAnotherNodeIsDown`.
