# An abandoned log wins after one clock was ahead (open)

**Found by** a model tester, on real processes (3 of 3 runs). The machines rebooted while one clock was an hour ahead. It was corrected, all disks returned to earlier copies, and 60 writes were acknowledged. After a power cut, one node
booted with its abandoned disk: 22 to 35 writes remained, without an error. It is a gap in [the order of two histories](../../decisions/order-of-histories.md); 0.4.0 lost writes in 2 of 3 runs.

**Cause.** `Elector.chooseTermOfNewHistory` reads only the candidate's clock, so the abandoned log has the higher term. `RecoveryCoordinator.chooseEpoch` reads only the metadata leader's clock, with the same effect on the cluster map.

**Not fixed, and no fix was tried** for lack of time. The tester proposed the median of the voters' clocks. Pre-vote responses carry no time, so that needs a new message layout, or a `MajorityClock` round before the election. It would also remove the trigger of
[the ignored loss](clock-ahead-ignores-accepted-loss.md), and is the next thing to try.

**Tests.** `AbandonedHistoryTest.abandonedLogLosesAfterOneClockWasAhead` is expected to fail, and passes with a correct clock. `RollbackTraceTest.powerCutAdoptsNoAbandonedMapAfterOneClockWasAhead` is expected to fail for a whole cluster.
