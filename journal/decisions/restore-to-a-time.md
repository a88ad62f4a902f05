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

This section and the next proved wrong, and the [commit history](commit-history.md) replaces them.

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

## Measurements

Commit 9ef5bd9c, one run per size, on 8 cores of a busy shared host, which also ran the generator, the commands and `rclone serve s3`. Each cluster had 1 front, 3 storage and 1 index node with 4,500 MiB.
During `bench run --rate 8000` (2,000 writes/s): `backup create`, `backup follow`, `export`, and then ten drops of 5,000 edges each. `backup restore --until` took the export's cursor, into a new cluster.

| | 200,000 edges, 25 s of traffic | 2,000,000 edges, 80 s of traffic |
| --- | --- | --- |
| The archive trails: the clock after `backup list` minus its `latest_time` | 1.4 to 3.5 s in 4 samples | 0.5 to 3.9 s in 12 samples |
| `follow --until-current` on a copy of the base, after the traffic, with the JVM's start | 43,929 transactions in 4.7 s: 9,400/s | 156,199 in 5.8 s: 27,000/s |
| CPU time of that command | 22 s | 27 s |
| Checking the files and merging | 4.6 s | 6.5 s |
| Loading and comparing digests | 5.9 s | 18.0 s |
| Restored vertices and edges | 28,972 and 221,929 | 275,418 and 2,089,461 |

At both sizes, an export of the restored cluster had the rows of the source's export (their count and the sum of their hashes), and `graph verify` and `index verify` found nothing.
The command's start dominates both catch-up runs, so they show no sustained rate, and **150,000 writes/s is not demonstrated**. The source missed the benchmark's latency limits (write p99 of 142 and 178 ms); there was no run without the follower.

## Fault tests

One history with the commands as processes, under `bench run --rate 300`: a split and a `vertex drop` of 60,000 edges during `backup create`; expiry across the base; then a split, a load, `kill -9` of the follower, of the S3 server,
and of a front and a storage node, a new index, an edge order added and dropped, and a second `vertex drop`. Restores to a cursor and to a time with the offset +05:30 equaled the exports and schemas of those points, and passed both verifications.
The second restore was killed and resumed. Separately: TLS with users, a vertex of 28 MB, a killed and resumed `export`, an S3 server paused for 48 s, and keys with spaces, `+`, `%`, `#` and non-ASCII characters.

| Finding | Result |
| --- | --- |
| `--resume` with the printed cursor, that of the last transaction, was refused if no transaction followed the snapshot. By the code, it would also add schema entries again that were dropped after that transaction | The command prints the archive's end, or asks for the same `--until`. `ChangeArchiveTest` |
| An `Error` in the follower's reader thread, such as an exhausted heap, left the command running without archiving | It exits. `ChangeArchiveTest` |
| With `--dir-cache-time=0s`, rclone 1.73 used over two cores while idle, and `backup verify` of two vertices slowed to 249 s. This first looked like a fault of the client, and voided a first pair of measurements | `S3Server` omits the option |
| A time during a `vertex drop` restores the hub with its remaining edges (47,712 of 60,000), whereas an export omits it | Kept and documented: reads saw that state. The feed does not show the mark, so completing the drop would lose the hub at a cursor that appears to precede it |
| `kill -9` of a restore leaves its work directory, and a user without the admin role is refused only after the merge | Not changed |
