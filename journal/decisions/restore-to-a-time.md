# Restore to a time, and S3

## Problem

A bad deployment could not be undone: there was only a full backup, to a local directory. The [change feed](change-feed.md) has every transaction in commit order, so a backup can be continued with it.

## How the changes are applied

| Option | For | Against | Result |
| --- | --- | --- | --- |
| Restore the snapshot, then replay transactions as commits | No local disk | A day is 13 billion commits, which must keep their order wherever vertices or unique values meet. It needs a new write call, a way to resume in the middle, and the schema of each moment. The final comparison with the backup no longer applies | Not built |
| Merge snapshot and changes in the command, and restore the result as an ordinary backup | Each element is written once, by the bulk loader. Resuming, the refusal of damage before any write, and the final digest are those of every restore. The cluster needs no new code | Temporary files of up to twice the backup, and one more pass | Chosen |

The merge is a hash join: mutations go to up to 256 files by their element, and each file is applied to a table in memory. A table that passes 128 MiB is abandoned and its file divided again,
so one vertex with a million updates costs no memory, and a hub's edges are separated only then. The archive keeps only the mutations that change an element.

## Segments

**The first design lost data.** Segments were numbered, and created with `If-None-Match: *` or a hard link, so that the loser of two followers would adopt the winner's file. The first test with two followers
broke the chain: `rclone serve s3` ignores the condition, and both had passed the test for existence before it. A restarted follower beside a stalled one would do the same on any such server.
Now a segment is named by its two cursors. No file is replaced by other content, ranges may overlap, and a restore skips what it has seen. That also removed the conditional write and the adoption.
A listing then cannot reveal a missing last file, so `changes.cursor` holds the end.

## Time

A transaction's time is its front server's clock, and can decrease along the commit order. Filtering by time would give a state that never existed, so a restore takes the prefix before the first later transaction.
An idle archive advances by the front server's clock whenever a page is current.

## Schema

The feed has the version of each transaction's schema, but no earlier schemas, so the follower records the present one in each segment. The newest schema would be wrong: its expiry rule may be the very mistake.
The snapshot's would be wrong too, since later values may not fit a dropped index. `SchemaChoice` takes the last one observed before the restored state, or a later observation of the data's version.
If that version was never observed, it keeps the entries that the observations on both sides share.

## S3

| Option | Result |
| --- | --- |
| Amazon's file system provider for Java | Not tried. Resuming a job relies on atomic renames, which S3 lacks, so `Path` alone would not have sufficed |
| Copy to or from a local directory | Needs the backup's size on disk, 255 GB for 15 billion edges |
| `Location`, with a local and an S3 form | Chosen. Uploads are multipart, and downloads are ranges that the SDK retries |

A resumed job revokes a stalled one by deleting its marker. Locally the file system enforces that; on S3 it is a test before each change, so one file can still slip through. A backup's checksums reveal it, an export's files would not.
