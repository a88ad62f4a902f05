# The hottest partition stayed overloaded

## Symptom

In the [third run on 120 machines](../../measurements/target-on-120-machines.md#third-run), 413,000 operations/s failed by 21% for two minutes, after 400,000 had been steady for almost three.
The three replicas of the partition with the busiest account were on machines that lost 1 to 2.5 cores to their hosts. Whichever of them served that partition spent 2 to 2.9 cores on disk threads, and its loops got 20 to 40% of one.

## Cause

A read costs more the older its snapshot is: it passes or undoes each later change of its vertex, 1,850 a second here. A [hot list](../../decisions/hot-partition.md) covers two or three seconds, and only snapshots from after its creation.
Beyond that, each read scans the whole chain on one of 42 threads. The remaining question was why reads were seconds old, since a lane refuses them after 500 ms.

**It never refused the reads of writes.** Those queued for 4 to 9 s, were the most expensive when their turn came, and kept every other read behind them until it was refused. Their retries refilled the queue.

## Reproduction

30 machines at 130,000 a second with `--hot-key-percent 9`, which gives the hottest keys about the target's rates. From the 10th to the 35th of 60 seconds, the three replicas of the hottest partition were stopped for 90 of each 140 ms.
One cluster, whose graph grew from row to row. Each figure is one run, and no answer was wrong. One host did not sustain the state.

| Build | Failed requests | Last second with a failure |
| --- | --- | --- |
| No change | 1,192,144 | Did not recover |
| A. Scans of over 2,048 changes share the background threads, and at most 128 wait | 608,932; 1,052,004 | Did not recover; 57 |
| A, and a congested replica refuses reads of hot keys that are over 1 s old | 1,332,396 | Did not recover |
| That, and a lane that has refused a read waits only 50 ms for the next | 746,095; 1,241,754 | Did not recover; 58 |
| **A, and after a second of refusals a lane waits 50 ms for reads and 500 ms for the reads of writes** | **306,590** | **23, while the replicas were still slow** |

The chosen build has one run, so its gain is not confirmed by a series. A alone bounds the disk threads at about 1.5 cores, against 2.9, and did not end the overload. The two middle variants are on the branch `shed-old-reads`.

## Wrong guesses

- **The filters' scans.** They were new, and 40 front servers can rescan one partition at once. They were 2% of the disk threads' time. No run without filters had the slow replicas, so a share of theirs is not excluded.
- **That the scans starved the loops, and nothing else.** With A, the loop itself spent most of its time in old chains.
- **That refusing old reads on the replica would drain the queue.** It refused 50,000 a second, which should have told me that they were old before they arrived. The slow-query log named the writes, and I read it last.

## What remains

- A write can now fail as `RETRYABLE:` in a sustained overload of one partition, where it used to wait until its timeout.
- In one run, leadership moved off two slow nodes onto the third, which then led two hot partitions on one loop and stayed saturated.
- A new hot list lacks the entries of older snapshots, so a new leader scans for its first half second.
- The validation of a write's vertex still walks its bucket's chain after any creation there, which was 27% of one overloaded loop.
