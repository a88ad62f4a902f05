# A doubled slash in an S3 URL destroyed a backup

**Found by** a model that tested release 0.4.0.

**How it showed.** On SeaweedFS, `backup create s3://backups/daily//monday` exited with 0, overwrote `daily/monday`, and could not be restored (libraries-2).

**Cause.** That server normalizes keys and not the prefix of a listing. The test for an empty directory and the lines of `SHA256SUMS` came from the listing.

**Fix.** A job fails unless the listing shows its own marker, and the lines come from the names that it wrote. The URL is not normalized, since on other servers such a path may hold an earlier backup.

**Cost.** One listing per job.

**Tests.** `S3DirectoryTest.refusesAPathWhoseListingDiffersFromItsObjects`.
