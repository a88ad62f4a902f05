# A restore to a time omitted or added transactions

**Found by** three model testers (`0.4.0-user-3`, `0.4.0-deletes-8`, `0.4.0-feed-4`, `0.4.0-user-12`).

**How it showed.** Each with exit status 0: 0 of 100 payments if the follower's front server was 10 minutes ahead; a later state if that of `backup create` was behind; 3 s of writes missing at the earliest listed time; an unrelated state for another cluster's cursor.

**Cause.** The archive's end and the snapshot's date were readings of one front server's clock, the latter after the pins. The earliest time took the bare snapshot. A cursor's epoch was ignored.

**Fix.** All times come from the [commit history](../../decisions/commit-history.md). Without one, a snapshot is dated by the majority clock at its timestamp, and a restore reads on until a later transaction, whatever the segments claim.
It refuses the time if the transactions after that one are over 5 s earlier. A cursor needs an epoch of the archive, or must name one of its transactions. The command prints the time that it reached.

**Cost.** Segments with a history have format 2. In an archive of 0.4.0, a restore to a time needs the segments up to the next transaction, and some times under wrong clocks are refused although the old result was right.
A backup that 0.4.0 dated by a slow clock still lists times that it lacks.

**Tests.** `RestoreToTimeTest`, `StoredArchiveTest`, and `StoredDataTest.opensDataDirectory`, which continues the archive of 0.4.0 across the finalization.

## Leads

| Lead | Result |
| --- | --- |
| One write through a fast front server ends every later restore | The history ignores that clock; the property test has such servers. Without a history the time is refused, unless such writes fill the rest of the segment and the next one |
| The cluster's own commit has the metadata leader's clock, and can end a restore | The same; the property test splits under wrong storage clocks |
| `backup/changes` can record neither an index nor its replacement | True by the code, and not reproduced. The page and the history now have every index that their schema has as ready |
| A follower that lags across a return to older disks joins two histories | True by the code, and reproduced with scripted pages. A follower that reaches a new epoch first lets the cluster check the archive's end. `ChangeArchiveTest.refusesToContinueAnArchiveWhoseEndTheClusterHasLost` |
| Turning the feed off discards the follower's last 3 s | Not changed: the follower fails, and those times are refused |
| `restore --resume` with `--until` | Not run |
