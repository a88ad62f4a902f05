# Two restores at once corrupted the edge count, or deleted restored data

**Found by** a model that tested release 0.4.0.

**How it showed.** A restore and its `--resume` both exited with 0, and `g.E().count()` was 211,142 for 200,000 edges. A restore that was refused as "no longer empty" had applied its expiry rule, which removed the other's 50 payments.

**Cause.** The marker was the backup's digest, so it fenced no command of the same backup. The schema was applied before the marker was written.

**Fix.** The last 16 digits of the marker are random for each command, and `restore/resume` replaces them. A restore writes its marker first, and `restore/schema` tests it just before the change. A refused schema removes the marker.
The marker and the schema are in different partitions, so a front server that pauses between that test and the change for another whole restore, while its client stays connected, can still apply it.

**Cost.** A front server of 0.4.0 lacks both operations, and the command then works as before. The command of 0.4.0 cannot resume a restore that this one began.

**Tests.** `LoadAndRestoreTargetTest.resumeFencesTheRestoreThatStillRuns`, `restoreThatAnotherHasOvertakenLeavesNoExpiryRule`, `restoreWhoseSchemaIsRefusedLeavesNoMarker`.
