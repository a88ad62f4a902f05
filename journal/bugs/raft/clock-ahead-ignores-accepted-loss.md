# A node whose clock is ahead ignores an accepted loss (open)

**Found by** a model tester, on real processes (2 of 2 runs). A node won the elections of a reboot with a clock that was an hour ahead. Later the operator accepted the loss of its disk and another one. When the node booted with its former disk after a
power cut, no request was served. It is a regression of [the order of two histories](../../decisions/order-of-histories.md): 0.4.0 served all writes in 3 of 3 runs.

**Cause.** `Terms.isOfAbandonedEpoch` checks the replica's last term against the same wrong clock that chose it. The accepted loss then seems to be the earlier event, and the replica drops the messages of its epoch.

**Not fixed.**

| Option | Result |
| --- | --- |
| Adopt an epoch that a majority of the replica's own voters reports | Tried. This test passes, but two abandoned disks then erase the only current log: `majorityWithAnAbandonedEpochDoesNotEraseTheCurrentHistory` fails. The replica gets the same messages in both cases, so the rule trades an outage for a silent loss |
| Check the term against the `MajorityClock` | Not built. It tells the cases apart, but the Raft layer has no such time, and the node's map [can be an hour ahead too](abandoned-log-wins-after-a-clock-was-ahead.md) |

**Test.** `AbandonedHistoryTest.voterWhoseClockIsAheadAdoptsTheEpochOfAnAcceptedLoss` is expected to fail, and passes with a correct clock.
