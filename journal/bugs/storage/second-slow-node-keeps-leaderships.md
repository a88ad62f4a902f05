# A second slow node kept its leaderships

Found by `bin/fault-run --scenario slow_nodes`.

**Symptom.** Beside a node that was delayed by 420 ms, p99 stayed at 1 to 2 s for 12 s or for the whole fault. The limit is 10 s.

**Cause.** The node of the previous step was normal again, but still listed as slow. The detector took any delay of a node that shared a partition with
such a node for load that had moved with the leadership, and ignored it until the first node left the list, after 30 to 480 s.
Once that was fixed, the leaderships moved after 11 s: the delayed node had led the metadata partition, and the new leader judged it only from its first heartbeat on, 3 s later.

**Fix.** A delay counts as inherited only if it begins within 10 s after the same metadata leader marked the first node. A new leader uses the peers' round trips
to a node that has not sent it a heartbeat yet. A slow node transfers its leaderships without fetching the map again.

**Cost.** After a change of the metadata leader, a hot partition's second leader can be marked too. Slow nodes remain a minority.

**Tests.** `SlowNodeDetectorTest.detectsALaterDelayBesideANodeThatIsNormalAgain` and `detectsADelayBesideANodeThatAnEarlierLeaderMarked`.
`PartialFailureTest.marksASlowNodeBeforeItsFirstHeartbeatReachesANewMetadataLeader` went from 8.2 s to 5.7 s.
