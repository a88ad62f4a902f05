# The message for a damaged identity file did not say "corrupt"

**Found by** an independent model that ran the `corrupt_disk` scenario.

**How it showed.** The node exited, but its message for `identity` or `feature-version` named only a wrong checksum, unlike those for every other file.

**Cause.** `RecordFile` was written after the scenario had last run.

**Fix.** The message says that the file is corrupt. A stack trace can still follow the last message; a later run showed it on an index node.

**Cost.** None.

**Tests.** `NodeExitTest.namesACorruptFileInItsLastMessage`, which failed before.
