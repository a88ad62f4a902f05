# `--resume` certified files that were damaged after the interruption

Found by an independent model that tested backups.

**Symptom.** The resumed backup passed `backup verify` and failed to restore. A resumed export lacked a partition.

**Cause.** A finished partition was recorded only by its count, and the checksums were computed from the disk at the end.

**Fix.** The record of a finished partition has the names and checksums of its files. `--resume` writes the partition again
if they differ, and `SHA256SUMS` takes the recorded checksums.

**Cost.** An export reads each file once more. Resuming a job of 0.2.0 rewrites all partitions.

**Test.** `SnapshotJobsTest.resumingRewritesTheFinishedFilesThatWereDamaged`.
