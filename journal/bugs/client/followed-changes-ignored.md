# A restore ignored the followed changes of a backup

**Found by** a model that tested release 0.4.0.

**How it showed.** With the end of `SHA256SUMS` cut (feed-6), or with the command of 0.3.0 (feed-7), a restore gave 5 of 100 vertices and exited with 0.

**Cause.** Only the last line of `SHA256SUMS` said that the feed was on, and the manifest had the version of a backup without it.

**Fix.** Such a manifest has format version 2, and then `feed.json` must exist. Under version 1, `feed.json` or `changes.cursor` without a line is damage. A malformed or cut line is refused.

**Cost.** The command of 0.4.0 refuses a new backup with the feed. That of 0.3.0 still restores only the snapshot of one that 0.4.0 wrote.

**Tests.** `BackupDamageTest.restoresExactlyOrNamesTheDamagedFile` and `marksABackupWithChangesByItsFormatVersion`.
