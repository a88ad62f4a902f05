# Review of changed and loosened tests

An independent model that wrote none of the changes reviewed them at 40dbde0b. "Ran" means that it ran the test, and "read" that it only read the
code. It ran no cluster test, fault scenario or deliberate bug. Its only change is the tighter bound in `HeavyQuerySchedulerTest`.
Rows that a [later review](#the-last-review) has settled show its verdict.

## Tests that lost lines since 0.2.0

No test file or deliberate bug was deleted.

| Test | Verdict | How |
| --- | --- | --- |
| `ExpiryPredicatesTest`, `ExpiryTest` | Follow the new rule that a number which is no plausible time never expires, and assert both sides of it | Ran the first |
| `ConcurrentUpsertTest` | Stricter. The replaced test required a history that is not serializable | Read |
| `TransactionSessionTest` | As strict. Python's failed commit must now raise, and a new row keeps the case of an unidentified client | Read |
| `WireFormatTest` | As strict for the request id, which now comes from the header | Read |
| `RecoveryTraceTest` | As strict. It gives the consent that old disks now need, and a new test requires the refusal before it | Read |
| The simulator's `OperatorClient` | Restored after this review. It had repeated its consent until the first read after a lost majority. It now consents a second time only for a rebooted sole voter, as the manual requires | Its author ran 300 seeds with `--lose-majority` |
| `skip-upsert-claim-write.patch` | Same bug. `PhantomTest` must catch it instead of random seeds, because validated searches mask it after finalization | Ran `PhantomTest` without the patch |
| `exclude-range-bounds.patch` | Same bug in moved code | Read |
| `ReadRoutingTest` | Stricter | Ran |
| `DifferentialTest`, `StoredDataTest`, `SchemaFileTest`, `FrontHealthTest`, `FaultRunTest`, `FaultRunCommand`, `NodeWireFormatTest`, `GraphChecker`, `RecordedTransaction`, `SlowRebuild`, `ClusterUnderTest` | Stricter | Read |
| `RollingUpgradeTest` | As strict, with the next feature version | Read |
| All others | As strict: new signatures, wider visibility, added cases or extracted methods | Read |

Three checks that were added after 0.2.0 were changed again. All were only read.

| Commit | Test | Verdict |
| --- | --- | --- |
| 0bb07c71 | `query-results.txt` | **Weaker, and a known issue.** The ids of `EUR` and `USD` [must collide](../bugs/client/vertex-property-ids-collide.md) to stay those of 0.2.0. The old assertion runs in `KnownQueryIssuesTest`, expected to fail, and `refusesAnIdThatNamesPropertiesOfTwoVertices` covers `hasId()` |
| 2ce6e6b2 | `query-results.txt` | Restored: all three original rows are back beside their replacements, and pass |
| 6ea2c27a | `FrontMemoryTest` | Restored: one of 20 concurrent wide unions must complete. The change had hidden [a collapse](../bugs/query/concurrent-wide-unions-all-time-out.md) |

## Checks that were loosened before 0.2.0

| Commit | Check | Verdict | How |
| --- | --- | --- | --- |
| 2e039e06 | `SlowRebuild` | Restored: 2 Mbit/s from the start. This review does not show that it passes | Read |
| b9917fdf | `FrontMemoryTest`, `simplePath()` | Restored | Read |
| b9917fdf, 273e457b | `FrontMemoryTest`, wide union | No weakening: 500 branches is a documented limit, tested from both sides | Read |
| bdc4758c | `PaymentChecker` | Restored: an expired payment must have been written, and appear once | Ran `AnswerCheckerTest` |
| 8aea4c6b, 6b4d9ce0 | Warm-up | Restored in fault runs, also after `--upgrade-from`. `TestCluster` still skips it | See below |
| 518c504d | `FrontHealthTest`, cold front server | Restored | Read |
| 07574880, bec7778b | `FrontHealthTest`, warm-up requests | Restored; `WarmUpTest` now requires zero errors | Read |
| ff68e389 | `DifferentialTest`, resends | Restored | Read |
| 508b644d | `IndexTraceTest` | No weakening of the rule under test. Without the wait, the replica under test is still exact, and the other one's audit ends with `RETRYABLE` | Ran without the wait |
| fd43e449 | `MembershipFaults` | Restored after this review. The last `--metadata` voter is replaced too, and the operator then updates that list, as the manual requires | Its author ran the simulator |
| 0618bbe4 | `StressGraph` | Restored | Read |
| ee492543 | `HeavyQuerySchedulerTest`, growth | Replaced by a narrower range: 40 MiB to 48 MiB plus two tasks. The old upper bound fails by 168,352 bytes. At 500 requests/s the lane is in the documented tier of 8 MiB/s | Ran both |
| 0d20c00f | `HeavyQuerySchedulerTest`, pacing | Follows a documented change: moderate queries on a mixed lane are not paced | Ran the current test |
| 8c959e30 | `ReadGenerator`, `FlowGenerator` | Replaced by `OperandGenerator.followSimplePaths`: two labels and no loop bound, though among 10 vertices | Read |
| 7f84446a | `ReadRoutingTest` | Restored: 3 s for 60 ms. The case of 420 ms always had 5 s | Ran |
| eab7cffa | `CongestedPartitionTest` | Restored. The old workload had hidden a collapse, in which 61 of 3,000 commits succeeded where 1,000 must. After its fix, about 1,100 do | Ran |
| 4ccbd1ac | `SupernodeTest` | Tightened from 320 to a literal 288 store accesses, the measured maximum. **Still above the old 148,** by design: a cold read caches 256 entries instead of 128, and halving that is speed work | Ran both bounds |
| 02278513 | `CanonicalForm` | Restored: `matchesTinkerGraphInExactRepresentations` runs all random queries with exact offsets, zeros and scales. It stores no negative zero, which TinkerGraph tells from zero; `returnsValuesInTheirWrittenRepresentation` does | Ran |
| 02278513, e88d60b1 | `g_V_shortestpath`, `ScriptGrammarTest` | No weakening: intended deviations. TinkerGraph also returns 30 paths without `PathRetractionStrategy` | Read |
| 85673b90 | `GherkinTest` | No weakening: the lower count is for the added GraphSON run, and GraphBinary excludes no further tag | Read |
| 160200e1 | `ExamplesTest` | Restored: 1,500 payments | Ran |
| a45d1392, 54f67b36, 3bc258ed | `RandomFaultsTest`, `LossyAccounts`, `DataLossConsentTest` | Restored before 0.2.0 by 53eef0c5, 6d308eae and 97100632, according to an earlier review | Not checked again |

## Later changes

Three other independent models read these. None wrote the change that it judged, and none ran the test for its verdict.

| Test | Verdict |
| --- | --- |
| `SearchIsolationTest` | As strict. Two assertions of the removed lock priority changed, and `WriterStarvationTest` covers their purpose |
| `KnownQueryIssuesTest`, `SnapshotEdgeCheckTest` | As strict. Each fixed case has a passing successor. The rounding case no longer checks the exit status |
| `RoundTripTest` | As strict. Its graph is loaded in batches |
| `MajorityLossTest` | As strict with `--rebuild-delay=300`. **Slightly weaker** in that it waits for the front server to store a decommission |
| `OperatorClient` | Stricter. It still consents again for any inactive sole voter, without checking for a reboot |
| `MembershipFaults`, `LoadAndRestoreTargetTest`, `DifferentialTest`, `query-results.txt` | Stricter |
| `AdminProxy` | As strict |
| `SupernodeTest` | Stricter, at 288 accesses, but still above the original 148 |

## The last review

Another independent model judged these at 26ed2642. It wrote none of them. The replacements are its own.

| Test | Verdict | How |
| --- | --- | --- |
| `FrontMemoryTest.completesOrRefusesEachOfManyLargeResults` | **The old assertion was wrong,** and 26ed2642 was looser than necessary. Replaced; see below | Ran, also on 0.2.0 |
| `FrontMemoryTest`, concurrent unions | Restored after a fix in the system | Ran |
| `ClusterUnderTest.upgradeNodes` | Restored. The option had also skipped the warm-up of every later restart | One run of 60 s from 0.1.0 passed |
| `TestCluster` | **Not restored.** A warm-up of up to 40 s for each test cluster does not fit the suite. Its tests meet cold nodes, which is no easier; `WarmUpTest`, `FrontHealthTest` and fault runs cover the warm-up | Read |
| `HeavyQuerySchedulerTest`, pacing | No weakening of a promise: [the manual](../../docs/queries.md#memory-and-overload) of 0.2.0 has these tiers, and the test asserts both sides of the threshold | Read |
| `SupernodeTest` | **Not restored.** The bound is the cached head plus a constant, at a degree of a million, as it was at 148. The head has doubled | Read |
| `CongestedPartitionTest` | Stricter. Both workloads keep their limits, and a third is new | Read |
| `GraphCommandTest`, `PartialFailureTest`, `SlowNodeDetectorTest` | Stricter: added cases and extracted methods | Read |
| `Front` of the index tests | As strict. Only helpers changed, though `applySchema` now builds an activator for each step. A build keeps its progress in the continuation | Read |
| `admitsTheLargestElementOfARestore` | As strict. Its pool of 1 MiB had required admitting a body that exhausts the heap, and a new test covers small pools | Read |
| `KnownStorageIssuesTest` | As strict. `--rebuild-delay=300` keeps a slow host from repairing the loss that the test needs | Read |
| `DriverArgumentCheckTest` | **Weaker, and a known issue.** The first version refused correct programs. The case that it lost is expected to fail in `KnownDriverIssuesTest`, and merges are [checked again](../bugs/front/arguments-sent-as-maps.md) | Ran |

**The shed read.** The front server, not storage, refuses a read that has waited 0.5 s for a congested partition. [The manual](../../docs/transactions.md) promises that limit, and the code
is that of 0.2.0. In six alternating cold runs of the test's requests, at a load average of about 50, both 0.2.0 and this build shed reads twice. With the storage node on a seventh of a core,
both shed again. Waiting on would break the promise, so the system is unchanged. The test now accepts that refusal only with a wait of at least 500 ms, and requires the complete result when that
request is sent again. As before, one of the 30 first attempts must succeed.

## Changes after 26ed2642

Independent models that wrote none of these read their diffs.

| Test | Verdict |
| --- | --- |
| `ExecutorWorkTest.boundsTheSearchForErrorsBeforeDedup` | **Weaker.** Two conditions that can fail for one pair alone moved to a quadratic bound on a smaller hub. The linear bound had required skipping their errors |
| `StalledLeaderTest`'s expected failure, now a case of `ReadRoutingTest` | Acceptable, but **not as strict.** It adds a limit of 1.5 s per request; it checks the step-down after 4 s instead of 2 s, and no full isolation |
| The simulator's `MembershipFaults` | The old model was wrong: it removed the whole `--metadata` list of a node that had not joined yet. The new one spares that voter only beside a starting node without a cluster id or stored voters, which is justified. It is **narrower than the promises:** three changes reach the last listed voter only if each removes one, and `--metadata` is updated in the same instant |
| `FrontMemoryTest.completesOrRefusesEachOfManyLargeResults` | Confirmed: the old assertion contradicted the manual, and the new one is as strict on memory |
| The fixed cases of `KnownQueryIssuesTest` | As strict, except that the loop with `skip()` has the default timeout instead of 2 s |
| `DriverValuesTest`, Go's byte | The old test was wrong |
| `DataLossConsentTest`, `DelayedCommandTest`, `CsvLoaderTest`, `ConcurrentUpsertTest`, `SnapshotEdgeCheckTest` | Stricter |
| `LoadAndRestoreTargetTest`, `AbandonedResponseTest`, `commit_after_unrecorded_refusal.py` | As strict |
| `TimestampClientTest`, `stress_write_gap.sh` | As strict. The script now needs a harsher load to show the gap |
| `query-results.txt`, `local(addV('copy'))` | The old row was wrong: TinkerGraph 3.8.1, which the reviewer ran, returns `[4, 4]` |
| `WebSocketProbe` | Stricter; a partial message no longer counts as success |
| The two phases of `bin/test` | No assertion, limit, seed or workload changed. **Milder** in that most nodes skip the optimizing compiler, and the `large` classes meet less contention |
| `range_searches_beside_large_write.py` | It shows what remains of its issue. `SearchIsolationTest` and `WriteIndexTest` cover the fixed part |
| The fault runner's `Clients` | As strict. A retry loop became a method, with the same 60 s, and the first writes of the registers still count from before it. Its other caller repeats only the final read of `PhantomRaces` |
| The simulator's `Clients` | Stricter. It passes the cluster map instead of the partition count, so that under feature version 3 every search must still be exact at the commit. Under earlier versions the checks are unchanged |

## Changes after 0.3.0

An independent model that wrote none of these read the diff of each changed test up to 6b04adc9. Of `bench`, `ConcurrentUpsertTest`, `DriverArgumentCheckTest` and the tests
that only moved or follow a rename, it read only the removed lines, or only counted them.

| Test | Verdict |
| --- | --- |
| `TransactionSessionTest.failsOneHttpCloseAfterACommitThatFailedOnAnotherConnection` | **Was weaker, and is restored.** It took a second session, so nothing tested the close after a failed commit that follows a stored one. `failsOneHttpCloseAfterAFailedCommitThatFollowsAStoredOne` does |
| Its two deleted tests of delayed scripts | They asserted that another connection may retry, which the binding forbids. `SessionBindingTest` has their refusals. The tests of a second `begin()` add the rollback that it now needs |
| `QuerySemanticsTest.doesNotValidateThePropertiesOfAReturnedVertex` | It asserted the lost update. `ReturnedElementTest` has both sides |
| `JavaScriptSetCheckTest`, now `JavaScriptEmptyMapTest` | Stricter in that it runs each query. The product was weaker, and no row showed it: see [the lost key](../bugs/query/merge-match-lacks-key-of-lost-map.md), whose rows are added |
| The errors before `dedup()` in `QuerySemanticsTest` and `ExecutorWorkTest` | Follow the deliberate change. Each still requires the error of a pair that can add a result, and the bound on the work is linear again |
| `ScriptGrammarTest` | **Slightly weaker, and kept.** It ignores all brackets in a traversal with a list among the ids of `hasId()`, because its oracle unrolls that list. Fourteen such queries gave the documented results on both engines |
| `VertexPropertyIdsTest` | As strict for the new ids. It covers a stored former id only up to 255 indexes from its value, as the product now does |
| `QueryDigestTest` | Stricter for 0.3.0, with 17 digests. Those of 0.2.0 left with their support |
| `DataLossConsentTest` | As strict. The deleted test asserted the bug; the others restart nodes as 0.3.0 does, so that they still reach their cases |
| `KnownStorageIssuesTest`, `KnownQueryIssuesTest`, `KnownDriverIssuesTest` | Expected failures became ordinary tests, or moved beside their fixes. The memory snapshot's is stricter, with 200 writes. That of sacks was no bug |
| `PhantomTest.upsertWritesTheClaimOfItsMatch`, `GraphOperationsTest` | They lost the cases of feature version 2 and of its commands, which are no longer served |
| `NodeWireFormatTest`, `WireLayouts` | As strict on bytes. Five names may differ, and `Schema` is pinned with and without its new component |
| `ConcurrentUpsertTest`, `GraphCommandTest`, `SnapshotJobsTest`, `RequestOptionsTest`, `DifferentialTest`, `ErasureTest` | Stricter |
| All others | As strict: new names and signatures, or extracted methods |

A second independent model read the later changes to existing tests and checkers up to f0e10818, and those of the partition states, the search refresh and the change feed.
It ran none of them, and only counted the lines of pure additions.

| Test | Verdict |
| --- | --- |
| `AnswerCheckerTest` | As strict for the standard mix, and it now runs both mixes. The wrong amount is 99,999 in place of 1, which the windowed query's minimum would filter out; the same single operation must fail. The expiry case drops only `paid` edges. The assumption skips only the new test of bounds, for the mix that has none |
| The simulator's `FeedScenario` | **Weaker, and kept.** Once any recovery has repaired the graph, the reader may be refused for the rest of that seed, so a false refusal after a repair passes. It also accepts a repair after a mere power cut. In return it now fails if a cursor survives a repair |
| The simulator's `SerialReplay` | As strict. It replays one total order. Confirmed transactions follow the others of their timestamp, in the order of their confirmation; a seed without a refresh keeps the order by id |
| The simulator's `ClusterNode` | The same assertions, but only one front server process in three uses the default protocol for searching writes |
| `FeedPullTest`, the deposed leader | Stricter. It asserts that the old leader still believes that it leads |
| `CommitDigestsTest` | Follows the deliberate change: a later id starts at 0. It pins constants where it compared with the code's own value |
| `SessionCodecTest` | **Was weaker, and is restored.** The feed's change replaced its only use of the derived codec, which a job's file relied on, so it missed [the broken resume](../bugs/client/job-cannot-be-resumed.md). `keepsTheReleasedLayoutInsideAnotherRecord` covers it. This review first missed that too |
| `ExpiryTest`, `AbandonedResponseTest`, `ExamplesTest`, `SessionOutageTest` | As strict. They wait until the paused process has stopped; no assertion or timeout changed |
| `ConcurrentUpsertTest` | Stricter against duplicates: its expected failure is an ordinary row. It no longer admits `skip(1).count()` as a check, which the manual now calls a look-up, and it admits five other checks |
| `JavaScriptEmptyMapTest` | Stricter against wrong matches. One row moved from the accepted queries to the refused ones: a harmless miss before a computed match is now refused, as the manual says |
| `QuerySemanticsTest`, `TransactionSessionTest`, `DifferentialTest`, `AccessTest`, `SearchRefreshTest` | Lines were only added |
| `ErasureTest`, `WarmUpTest`, `RequestTableTest`, `PartitionSetTest`, `IntentLogTest` | Stricter |
| `ContendedWritesTest`, `RecordedCostsTest`, `PartialFailureTest`, `CapacityBenchmarkTest`, `PlacementPlannerTest`, `StalledLaneDrainTest`, `LargeTextApplyTest` | As strict: visibility, names and signatures |

## Changes after 6d8f7d51

An independent model that wrote none of these read the removed lines of each changed test up to d4ebfb7f, with their replacements. It ran none of them. Of the deliberate
bugs, it read only the headers. It also confirmed the rows above for `ConcurrentUpsertTest` (2dab32a8) and `JavaScriptEmptyMapTest` (f7380973).

| Test | Verdict |
| --- | --- |
| `KnownStorageIssuesTest`, the memory snapshot | **Narrower, and kept.** The expected failure moved to `RestartRecordTest`, where it is deterministic. It now asserts that no leader is elected, so no test shows the lost write of a data partition on real processes |
| `CacheUpdaterTest.everyHitOfAListEqualsTheQueryOnAllEdges` | **Slightly weaker, and kept.** The minimum of hits per case fell from 8 to 7. That only guards against a vacuous case; every hit is still compared, in twice as many cases and with mixed types. The other tests of the class keep their assertions |
| `SearchIsolationTest.testsManyPairsOfWriteAndSearchInManyTasks` | As strict. It takes the minimum of three task counts on both sides of the same bound, which removes the tasks of timers from both |
| `CheckThenWriteTest`, the two tests without conflicts | Follow the deliberate change. They subtract the attempts that the product counts as stale provisional snapshots, so they trust that counter, and bound no such attempts |
| The simulator's `HistoryChecker` | Stricter: a final error now counts as an observation. It exempts only a provisional attempt that neither committed nor reached its client |
| The simulator's `FeedScenario` | Stricter. A repair explains only the refusal of a cursor of an earlier epoch |
| The simulator's `SlotTables`, and `PartitionSetTest` | The idle incoming and retired partitions are gone, and one test skips the incoming stage. Seeds and `SplitTest` run real splits instead |
| `SearchRefreshTest` | The removal in the test of one tie is now a refreshing write, since no other can tie. The new test of three writes had depended on the order of two ids; it now takes both outcomes in 20 rounds, and requires the right one for each |
| `SplitTest`, the feed's cursor | It counts changes in place of transactions, because an empty commit now precedes the deletion of a source |
| `AccessPathGenerator` | **Narrower on the fallback.** It omits `limit(1)` after an `emit()` before `repeat()`, where TinkerPop's step can emit a longer walk first |
| `QueryPlanTest`, `PlanCacheTest` | Follow the deliberate changes. Two rows that the executor now serves are replaced by ones that it does not, and the members of `within()` moved to the cached scripts |
| `ThreadPolicyTest` | Follows the new thresholds: five windows of saturation in place of three. It has two more cases |
| `VertexMapEncodingTest` | Moved into `DirectEncodingTest`, with the same 500 cases |
| `cache-ignore-epoch.patch` | Same bug. `FrontCacheTest` must catch it, since random seeds did not |
| `recorded-costs.txt` | Recorded again. Up to e5f861e9, the front server's allocation for `ip_range` and `recent_flags` rose by 15 to 20%; most other rows fell |
| `PathArgumentTest`, `RoundTripTest` | Follow the deliberate changes. Two valid `s3://` addresses became invalid ones, and the round trips are counted without the front cache |
| `RandomFaultsTest`, `WarmUpTest`, `SlowNetworkCounterTest`, `KeySplitterTest` | Stricter |
| All others | As strict: signatures, the second timestamp method, added rows and extracted methods |

## The last changes for 0.4.0

Models that wrote none of these read their diffs.

| Test | Verdict |
| --- | --- |
| `RecordedTransaction` | Stricter. It lost the looser checks for feature versions before 3, which are no longer served, so every search must be exact at its commit |
| `ClusterUnderTest` | As strict. The upgrade became steps for single nodes, and the wait for a pause moved to `ProcessSignals` |
| `WebSocketProbe` | As strict. It uses Netty, since the JDK's client [lost an end of stream](../bugs/verification/probe-missed-end-of-stream.md) |
| `SplitPlannerTest`, `AutomaticSplitTest` | Follow the deliberate limit of one split per source node, with two to three times the rounds. **Weaker** in that no simulated cluster asserts that automatic splits run concurrently |
| `recorded-costs.txt` | Recorded again. An index node allocates 800 more bytes per flagged card |

## Changes after 0.4.0

A model that wrote none of the changes read the diffs from 9fca8ec3 to 64e5d245, for the tests, checkers and deliberate bugs that 0.4.0 had. Of the newer tests it judged only
`BackupDamageTest`. The restorations (783a0bc6) are its own, and no other model has read them. It ran the cases that it edited and the five changed deliberate bugs, and no other test.

| Test | Verdict |
| --- | --- |
| `AtomicCommitTest.collectsAllOutcomesAndThenLogsNothing` | The time for collecting outcomes had risen from 40 s to 120 s, and is restored. **Weaker, and kept:** the log must be idle from 40 s instead of 20 s, since the periodic common commit is deliberate. It must stay so for 80 s instead of 20 s |
| `PartitionSetTest.collectsAnOutcomeWhoseOtherParticipantIsDeleted` | **Was weaker, and is restored.** The outcomes must again be gone within two outcome windows, and now also after the periodic commit |
| `ReadRoutingTest` | **Was weaker, and is restored.** It tolerated the exit of the decommissioned node at any time, though a closed connection also causes the resend. It now does so only after the network partition |
| `IndexSearchTest`, the use of both replicas | **Weaker, and kept.** It requires the balance only after 1.5 s of searches. The old assertion fails: the first 500 ms give 707 and 1,290 searches, where each replica needed over 800. Its author reports such a spread for other seeds of 0.4.0, which this review did not repeat. The bound on pulls is restored for the first 500 ms, and holds in all four rounds |
| `RestartedMetadataMajorityTest`, the lost third voter | **Weaker, and kept.** It takes four polls instead of one, and so 3 s more, because restart records alone no longer resume a data partition. Two polls do not suffice. The fourth must now report no outage |
| `RecoveryTraceTest.metadataRegainsTimestampsAndSchemaFromDataPartitions`, and the old disks in `SplitFaultTest` | Follow the deliberate change: they give a consent that is now needed, and have 4 s and 5 s more. The first now requires that exactly partition 0 needs it; the second does not assert which partitions do |
| `RecoveryTraceTest`, the lost commit of one partition | Stricter. The indexed write is an ordinary test, and only a recent unindexed one is still expected to fail |
| `SchemaChoiceTest` | Follows the deliberate change. The notice and the common entries moved to `StoredArchiveTest`, which again requires the advice to apply the schema file, and no such notice for a certain schema |
| `CsvLoaderTest` | The same assertions, but **narrower on the default.** Most cases now run as with `--default-cardinality set`. One new case and `LoadAndBenchmarkTest` cover the new default |
| `ScriptGrammarTest` | **Weaker, and kept.** For a traversal with an `OrderedAddStep` it compares only the bytecode; `FoldedPropertiesTest` checks what that stores. It accepts four more refusals, each only for a matching input. That of a number out of range also passes beside a true `0.0`, which `ScriptParserTest` covers |
| `JavaScriptEmptyMapTest` | Follows the deliberate change. An empty match from a binding or in bytecode moved from the accepted queries to the refused ones, and a literal in a script is still accepted |
| `StoredDataTest`, `KnownStorageIssuesTest` | Follow the deliberate change. With a key of 0.1.0, both a resend and another write must give `UNKNOWN_OUTCOME` and store nothing. **The product promises less** for that resend, which had returned its result. The deleted expected failure had required `INVALID_REQUEST` for the other write |
| `AccessTest`, `TransactionSessionTest` | As strict. A truncated script in a session, and an invalid request with a stored key, now require `UNKNOWN_OUTCOME`. The old statuses are still required without a session, and for a reader's write without `explain()` |
| `LargeVertexJobsTest` | As strict. It adds one self-loop, since `components` now refuses a label without edges |
| `BackupDamageTest` | As strict with one directory per upload, but it no longer repeats a command in the same directory. It now fails if its selector matches no request |
| The simulator's `SeedRun`, `SchemaOperator`, `ClusterNode` | Stricter. The product must finish the builds that the operator had repeated, and some seeds have a new phase. Its random draws change the later phases of a seed |
| The deliberate bugs `recovery-skip-schema` and four of splits | The same bugs in moved code. All five are caught |
| `recorded-costs.txt` | Unchanged |
| `RecordedTransaction`, `NodeIdentityTest`, `ReplicaComparisonTest`, `OperatorCommandFaultTest`, `FrontHealthTest`, `LoadAndBenchmarkTest` | Stricter |
| All others | As strict: added cases, signatures, extracted methods and the next feature version |

## Tests that had not been seen to fail

An independent model undid each fix, or the line that carries it, and ran the tests. None needed a repair.

| Undone | Tests that failed |
| --- | --- |
| ba2e15c3 | `LockTableTest.findsTheSameConflictsAndWritersAsAFullSearch` |
| 2e87d8fe, caea964b, 6b4e7a19 | All of `VerificationQueueTest`, and the three cases of `AuthenticatorTest` with queued guesses at first, displaced and known passwords |
| 87abb83f | `WorkThrottleTest.runsOneLongPreparationAtATimeAmongHeavyQueries` |
| 608ffc1d, then also 26af92fa and 11e61b0a | 5, 13 and 23 cases of `CsvLoaderTest` |
| 999f4e60, 0f99c68b | The shared edge id, and the three writes that keep the counts, in `LoadAndRestoreTargetTest`. Its cases of a taken edge id and of an undisturbed restore pass either way; they guard against a fix that goes too far |
| 0a6cfea0 | `ClusterStartTest.copyOfADirectoryDoesNotControlTheOriginal` |
| 298af35f, 7095a145 | `IndexReadinessTest`, `ClusterStatusCommandTest` and `RocksStoreTest`. The last checks the probe's buffer, but not that the probe uses it |
