# The message for a damaged identity file did not say "corrupt"

**Found by** an independent model that ran the `corrupt_disk` scenario.

**How it showed.** The node exited, but its message for `identity` or `feature-version` named only a wrong checksum, unlike those for every other file.

**Cause.** `RecordFile` was written after the scenario had last run.

**Fix.** The message says that the file is corrupt.

A later run showed a stack trace after the last message of an index node. Other threads run until the JVM halts, and log the failures that
follow from the first, so the process now discards their output once it logs its exit. A thread that reported a second failure could also
throw before the first was visible, and the start then ended as an "unexpected error"; it now waits for the first.

**Cost.** None.

**Tests.** `NodeExitTest.namesACorruptFileInItsLastMessage`, which failed before. `NodeMainTest.logsNothingAfterTheCauseOfItsExit`
fails without the filter. `ProcessRuntimeTest.failureIsVisibleToEveryThreadThatReportsOne` also passed without the lock, so that race is only argued.
The original stack trace was not reproduced; the scenario passed once after the fix.
