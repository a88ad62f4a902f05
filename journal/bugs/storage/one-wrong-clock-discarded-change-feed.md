# One wrong storage clock discarded the change feed on all replicas

**Found by** a model tester (`0.4.0-deletes-3`).

**How it showed.** One clock of three was 25 h behind for 3 s. A cursor of 10 s before had expired, and `backup follow` exited.

**Cause.** A leader trimmed by the absolute difference between its wall clock and a mark, so one reading in either direction expired every mark.

**Fix.** `MarkClock`. A leader ages its own marks by its monotonic clock. It stores the upper bound of the majority clock in a mark, and a later leader subtracts that from the lower bound. A mark in the future ages by the monotonic clock.
This needs no finalization, but a leader of 0.4.0 still has the bug.

**Cost.** One round to all storage nodes per 10 s and leader with a non-empty log. With a silent node, turning the feed on takes 1 s longer.

**Tests.** `FeedPullTest.keepsTheLogAcrossAWrongClockOfEachNodeAndAChangeOfLeaders` and `trimsByAgeAfterAllClocksWereSetBack`, which failed before; the deliberate bug `feed-trim-by-own-clock`.
