# A stalled job on S3 could change a file of its successor

**Found by** a model that tested release 0.4.0.

**How it showed.** By reading (K70): the marker was tested before a write, so a command that stalled between the two wrote or deleted one file after `--resume` had finished.

**Cause.** S3 cannot make a write depend on another object.

**Fix.** Every file is a multipart upload, which is recorded beside the marker before that test. `--resume` deletes the markers and aborts the recorded uploads. A deletion cannot be aborted, so only surplus files are deleted, and
an export numbers its files above those that exist. An upload that the server is already completing is not aborted, nor is one whose directory was deleted by hand. See [the decision](../../decisions/backup-integrity-and-fencing.md).

**Cost.** Six requests per written file, not two. After a failover, the numbers of an export's files on S3 do not start at 0.

**Tests.** `S3DirectoryTest.stalledExportChangesNoFileOfItsSuccessor`.

The first version failed jobs under the tester's random S3 faults: the retry of a completion whose response was lost got `NoSuchUpload`. That now counts as completed while the marker exists, and the read-back checks it.
The same run showed that a failed write of `UNFINISHED/job` released the snapshot although the file was stored, so `--resume` failed. The pins are now kept; that change has no test of its own.
