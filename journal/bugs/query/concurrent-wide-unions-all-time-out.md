# Twenty wide unions on the fallback could all time out

Found by an independent model that reviewed weakened tests.

**Symptom.** On a front server with half a core, none of 20 concurrent unions of 499 branches completed within 30 s, although one takes 1.5 s of a core.

**Cause.** TinkerPop prepares such a step in cubic time, charges nothing and cannot yield. The lane's throttle took the queries for light ones, so all of them prepared
before any could continue after its first read. They also occupied every carrier thread.

**Fix.** A lane runs one preparation of over 200 branches at a time. In the same setting, 11 of the 20 completed.

**Cost.** With idle cores, the 20 take 24 s instead of 7 s, since they use one core of their lane.

**Test.** `WorkThrottleTest.runsOneLongPreparationAtATimeAmongHeavyQueries`, and the restored assertion of `FrontMemoryTest.completesOrRefusesEachOfManyUnionsAtTheBranchLimit`,
which failed only on a busy host.
