# A loop that replication and timestamps saturated committed almost nothing

Found by an independent model that reviewed weakened tests.

**Symptom.** With the first workload of `CongestedPartitionTest`, 53 to 61 of 3,000 commits succeeded where 1,000 must, and recoveries
still started 12 s after the load.

**Cause.** Only prepares had flow control.

1. Other leaders sent the slow node an append every 2 ms, with up to 1,024 in flight. Its consensus queue grew without bound. Its own
   acknowledgements and the probes waited in that queue, so it looked unreachable and got forwarded copies of every call too.
2. The node replicated its own entries once per iteration, and paid for each with two acknowledgements and an apply task.
3. Timestamp rounds refill as fast as they are served, so they used all that was left of the consensus quantum, which was four times that of commits.
   A metadata follower got them without any limit.
4. The prepare window halved from 4,096, so about ten intervals passed before it held anything back.
5. Once the queue exceeded 400 ms, every prepare timed out just before its vote, which was discarded, and was sent again. Without votes the lanes
   took the leader for unreachable. A sudden sixfold overload thus stopped all commits for as long as it lasted, also with paced replication.

**Fix.**

| Cause | Change |
| --- | --- |
| 1 | Within one tick, an append needs a quarter as many entries as are unacknowledged |
| 2 | The replication period is at least half of the commits' queue delay, up to 50 ms |
| 3 | After a round that took 10 ms longer than the shortest, an unpaced lane runs one at a time. A follower with 8 late calls is left out of first attempts. Consensus leaves 3 of its 4 ms to older commits until it is 100 ms late |
| 4 | The window halves the open prepares. That exposed a false signal, which made `PartialFailureTest.keepsLeadersWhenMostDisksAreSlow` fail: the entries of one slow sync counted as apply lag. The lag is now at most the age of the backlog |
| 5 | A call of the commit class does not time out while its replica is reachable and has answered nothing that was sent later, such as a probe |

Over ten seeds, 1,059 to 1,138 commits succeed, the others are refused as overloaded, and nothing is recovered. Without the second
change, about 800 succeed. The other workload of the test rose from 4,517 to 4,867 commits, and the sixfold overload from 1,775 to between 4,494 and 5,114.

**Remaining weakness.** The prepares that arrive before the first report of a queue are not limited. On a node of half the speed they took over a second, and only 192 commits
succeeded in 3 s. All others were refused, and the queue was gone 2 s after the load.

**Cost.** With 8 or more unacknowledged entries, an entry can wait for the next ones, an acknowledgement or at most 50 ms. If the follower that confirms
timestamps fails while the other is left out, one round fails first. At 12,000 operations/s on an idle host with 32 cores, in three alternating runs, the p99 of writes was
9.6, 9.5 and 23.8 ms before, and 9.3, 10.2 and 11.2 ms after. The peak rate and links with a real round trip were not measured.

**Failed attempts.** Growing the window by one near its target delay ended the oscillation, but left the queue short and the replication period with it: 909 to 953 commits.
Running several messages in one task would pass the test, because the simulator charges per task, but would save a real node nothing.

**Tests.** `CongestedPartitionTest.refusesOnlyTheExcessIfReplicationAndTimestampsAreMostOfTheWork`, with its workload and limits unchanged,
`keepsCommittingAfterASuddenSixfoldOverload`, `PartitionRouterTest.resendsNoCommitCallWhileItsLeaderAnswersEarlierOnes`,
`WorkSchedulerTest.prefersOlderCommitsUnlessConsensusIsLate` and `TimestampClientTest.limitsTheCallsToAFollowerThatFallsBehind`.
