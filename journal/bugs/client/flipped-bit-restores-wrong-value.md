# A flipped bit in an S3 transfer restored a wrong value

**Found by** a model that tested release 0.4.0.

**How it showed.** A proxy flipped one bit of an upload, or of the second download of a restore. Every command exited with 0 (libraries-1).

**Cause.** The checksum was that of the stored object, a restore verified one download and used another, and no reader reached the gzip trailer.

**Fix.** `OutputDirectory` hashes what it writes and compares the stored file with that. Uploads carry `Content-MD5`, and a follower reads each segment back. `VerifiedFile` keeps a CRC32C
per 256 KiB of the verified read, and every later read compares a chunk before it returns a byte. Verification also inflates each file, which reveals such damage in a backup of 0.4.0. See [the decision](../../decisions/backup-integrity-and-fencing.md).

**Cost.** `verify` inflates all files once; not measured. A follower makes two more reads per segment.

**Tests.** `BackupDamageTest`. Data files are now multipart uploads, so the upload half of the tester's script, which matches a plain PUT, no longer injects its fault; `writesExactlyOrNamesTheFileOfADamagedRequest` does.
