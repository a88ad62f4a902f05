# A decommissioned majority outranks an accepted loss (open)

**Found by** a model tester, on real processes (4 of 4 runs). Two of three storage nodes were decommissioned with `--accept-data-loss` and replaced. After a power cut they booted beside the survivor, which had an old or empty disk,
15 s before the replacements. No request was served until the survivor's directory was emptied. It is a regression of [the order of two histories](../../decisions/order-of-histories.md): with the old disk, 0.4.0 resumes.

**Cause.** The three elect a leader unanimously. Its term follows the wall clock, so it is later than the accepted loss, and `HistoryCheck.isAbandoned` drops every message of the current Raft epoch.

**Not fixed.** The warning advised emptying the nodes with the only current data, and now names both cases.

| Option | Result |
| --- | --- |
| Never ignore an epoch | Tried. This test passes, but `abandonedEpochDoesNotEndTheCurrentHistory` fails |
| Adopt the epoch once the replica's own majority is silent | Not built. After a true rollback and a power cut, the abandoned node would win if it boots first |

A fix must also order the cluster maps. The survivor's abandoned map has the later recovery epoch, so a fix of the Raft check alone would probably turn the outage into a loss. With the empty disk, 0.4.0 adopted that map in the tester's one run and kept 10 of 60 writes.

**Test.** `AbandonedHistoryTest.oldDiskAdoptsTheCurrentEpochAfterAnElectionWithRemovedVoters` is expected to fail, and passes without the removed voters' election. It covers only the Raft check.
