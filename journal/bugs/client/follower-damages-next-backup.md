# A follower damaged the next backup of its directory

**Found by** a model that tested release 0.4.0.

**How it showed.** A backup was deleted or moved while its follower ran. The follower wrote into the next backup at that path, which then could not be restored (user-6, libraries-4).

**Cause.** Nothing tested that the directory still held the backup.

**Fix.** Each append first compares `SHA256SUMS`, and the follower exits if it is missing or differs. A segment that passes the test and arrives late ends before the next snapshot of that cluster, so the chain omits it.
The digest is not in the names, because a follower of 0.4.0 would go on writing names that a restore then ignores. A late segment of another cluster, or one from a follower of 0.4.0, is still refused by name.

**Cost.** One read per segment. A directory that is missing for a moment ends the follower, with a message.

**Tests.** `BackupDamageTest.followerWritesNothingIntoTheNextBackupOfItsDirectory`.
