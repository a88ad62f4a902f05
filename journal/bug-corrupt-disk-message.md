# The message for a damaged identity file did not say "corrupt"

**Found by** an independent model that ran the `corrupt_disk` scenario.

**How it showed.** The node exited, but its message for `identity` or `feature-version` named only a wrong checksum, unlike those for every other file.

**Cause.** `RecordFile` was written after the scenario had last run.

**Fix.** The message says that the file is corrupt. A stack trace that once followed the last message was not reproduced.

**Cost.** None.

**Tests.** `NodeExitTest.namesACorruptFileInItsLastMessage`, which failed before.
