# After the storage clocks were set back, a restore to a time omitted commits

**Found by** the model that wrote the [commit history](../../decisions/commit-history.md), which listed it as not solved.

**How it showed.** All clocks ran ahead and were corrected. The commits of the fast period had future times, and later ones all had the highest of those. A restore to a real time of either period omitted them, with exit status 0.

**Cause.** Nothing looked at the steps between anchors. The evidence also lies after the restored point, where a restore did not read.

**Fix.** `ClockSetback` derives the ambiguous period of each backward step from the anchors. Every segment carries all setbacks so far, and a restore reads those of the last intact one. `since` refuses the same times, and
names the cursor that the corrected clocks give.

| Option | Result |
| --- | --- |
| Restore by the corrected clocks | Rejected: the same anchors arise when the setback itself is the error. The cursor of that reading is offered instead |
| A setback is an anchor below its minimum | Failed in the test: a step of 2 s on an idle cluster leaves none. Anchors now record that the leader has adjusted its clock |
| Refuse only the times that were shown twice | Leaves the fast period wrong. The period now extends to the nearest opposite step of that size, or to the start if there is none and the step exceeds 5 s |
| Refuse the times before a forward step too | Rejected: if that step is the error and the cluster then fails, no right time could be restored |

**Cost.** A restore to a time reads one more segment. A follower fetches the whole history once per step or failover. An outage of about the size of a setback is taken for its opposite step, so too many or too few times can be refused.

**Tests.** `RestoreToTimeTest.refusesTheTimesThatASetbackOfAllClocksMakesAmbiguous` and `refusesEveryEarlierTimeIfTheClocksWereAheadFromTheStart`. Clocks that are still wrong, or were behind from the start, are expected failures there.

## Before the finalization

| Bug | Fix | Test in `RestoreToTimeTest` |
| --- | --- | --- |
| `since` omitted a slow write, or one of a fast front server | The seek starts 2 minutes early instead of 5 s, and so reads that much more | `seeksAWriteOfAFrontServerThatIsAMinuteAheadBeforeFinalization`; ten minutes is an expected failure |
| A backup that 0.4.0 dated by a slow clock restored its snapshot for earlier times | The first later change dates the snapshot again by the distance of the timestamps, and a time over 5 s before that is refused. An outage in between can refuse a right time. `backup list` still shows the stored date | `refusesATimeBeforeASnapshotThatASlowClockHasDated` |
| A model tester restored 0 of 21 vertices when one segment had a fast write and the finalization | The check of front servers' times depends on the transaction, not on its segment | `refusesTheTimeOfAFastWriteInASegmentThatSpansTheFinalization` |
