# A backup with a vertex above 16 MiB verified, but could not be restored

Found by an independent model that tested upgrades.

- **Symptom.** `backup restore` failed with `maxWriteBytes` on a vertex that 0.1.0 had let grow, and restored no edge.
- **Cause.** A restore creates a vertex in one write, to which the limits of a client's write applied.
- **Fix.** A batch of one row, which is what a refused batch is split into, is exempt from them, in a restore and in a load. The front
  server now limits created vertices in place of storage, which cannot tell a restore from a client.
- **Cost.** A load can create a vertex above 16 MiB. An operator's request may now have 128 MiB, so an element is bounded by the 120 MiB of a log entry. On real
  processes, a vertex of 90 MB from 0.1.0 was restored, exported and loaded. One between 120 MiB and the 128 MiB that a backup can read would still be refused; that was not tried.
- **Tests.** `LoadAndRestoreTargetTest.vertexAboveTheWriteLimitComesBackFromItsBackupAndItsExport`, `HttpRequestReaderTest.admitsTheLargestElementOfARestore` and `TransactionSizeTest`.
