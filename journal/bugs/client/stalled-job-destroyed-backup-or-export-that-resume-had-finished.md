# A stalled job destroyed the backup or export that `--resume` had finished

Found by an independent model that tested backups.

**Symptom.** When the suspended first command continued, it truncated or deleted finished files. `load` accepted the rest of
the export.

**Cause.** Nothing excluded two processes from one directory, and a retry replaced files by their names.

**Fix.** `OutputDirectory` makes every change a rename into or out of a staging directory that belongs to one process.
`--resume` removes the staging directories of others, so their next change fails. A lock was not chosen: it would block
`--resume` behind a suspended process, and would not protect a directory that was deleted and created again, as the hint
advises.

**Cost.** One rename per file.

**Test.** `SnapshotJobsTest.aStalledJobChangesNothingAfterItsBackupWasResumedOrReplaced`.
