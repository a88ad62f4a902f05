# Journal

Each entry records one decision or one series of runs: the problem, the options, the measurements and the failures. An entry describes the
code at the time of writing, and the [manual](../README.md#manual) describes the present. In older entries, the "general path" is today's
fallback, and the "fast path" is what the executor replaced.

This page indexes `decisions/` and `measurements/`. `bugs/MODULE/` has one file per bug, named after its symptom.

## Replication and recovery

| Entry | Subject |
| --- | --- |
| [raft-core](decisions/raft-core.md) | A deterministic Raft that tolerates old and empty disks |
| [write-ahead-log](decisions/write-ahead-log.md) | One log for several Raft groups |
| [replication-cycle](decisions/replication-cycle.md) | Pacing syncs and appends, and the cost of writes |
| [storage-cpu](decisions/storage-cpu.md) | Hand-overs, pauses, allocation and compile time of a storage node |
| [timestamps](decisions/timestamps.md) | Ordering requests without trusting a clock |
| [replaced-processes](decisions/replaced-processes.md) | Keeping a replaced process from voting |
| [restart-record](decisions/restart-record.md) | Resuming at once after a process restart |
| [data-loss-consent](decisions/data-loss-consent.md) | Requiring the operator's consent after a lost majority |
| [recovery-epochs](decisions/recovery-epochs.md) | Detecting and repairing lost commits |
| [replica-repair](decisions/replica-repair.md) | Rebuilds that finish under writes and over slow links |
| [deferred-resume](decisions/deferred-resume.md) | Why a restarted metadata majority waits for a running voter |
| [memory-snapshots](decisions/memory-snapshots.md) | Which restored machines a replica can notice, and why not all |
| [evidence-of-lost-writes](decisions/evidence-of-lost-writes.md) | Index positions and periodic commits as evidence; the limits that remain |
| [order-of-histories](decisions/order-of-histories.md) | Epochs and terms from the wall clock, so that an abandoned history loses |
| [deactivating-an-absent-replica](decisions/deactivating-an-absent-replica.md) | Surviving a reboot while another machine is down |
| [write-path-on-storage](decisions/write-path-on-storage.md) | The profile of a write against the roofline |
| [write-path-round-trips](decisions/write-path-round-trips.md) | A write's profile on all tiers, and the gain of each change |
| [online-splits](decisions/online-splits.md) | Copying a partition into new Raft groups, with the cluster map as the commit point |
| [split-replay-limits](decisions/split-replay-limits.md) | How a split's replay catches up, slows the writes or is cancelled |
| [split-pacing](decisions/split-pacing.md) | Why requests failed during growth, and how splits now yield to them |

## Cluster management

| Entry | Subject |
| --- | --- |
| [replica-placement](decisions/replica-placement.md) | Rebuilding, moving and draining replicas |
| [partial-failures](decisions/partial-failures.md) | Slow nodes and broken links |
| [cluster-identity](decisions/cluster-identity.md) | Binding nodes and directories to one cluster |
| [warm-up](decisions/warm-up.md) | Compiling the request paths before a node is ready |
| [ahead-of-time-cache](decisions/ahead-of-time-cache.md) | Method profiles from a node's own traffic, for its next starts |
| [cold-start-retry-storm](decisions/cold-start-retry-storm.md) | Warm-ups that competed with waiting clients, and late refusals |
| [rolling-upgrades](decisions/rolling-upgrades.md) | Upgrading without a stop |
| [node-process](decisions/node-process.md) | One entry point and one set of JVM options |
| [one-previous-release](decisions/one-previous-release.md) | Which releases run together, and how older data opens |
| [sparse-partition-ids](decisions/sparse-partition-ids.md) | Partition states and sparse ids, with unchanged formats for dense clusters |

## Transactions

| Entry | Subject |
| --- | --- |
| [commit-protocol](decisions/commit-protocol.md) | Committing in one replication round |
| [decided-commits](decisions/decided-commits.md) | Reading a commit before its decision is logged |
| [front-transactions](decisions/front-transactions.md) | Snapshot reads and buffered writes on the front server |
| [batch-equivalence](decisions/batch-equivalence.md) | Validating all reads of a batch of contended writes |
| [hot-keys](decisions/hot-keys.md) | Blind writes and counters on one vertex |
| [check-then-write](decisions/check-then-write.md) | Edge ranges and snapshot isolation |
| [expiry-units](decisions/expiry-units.md) | Epoch seconds and milliseconds in expiry rules |
| [upserts](decisions/upserts.md) | Concurrent upserts without a unique index |
| [write-admission](decisions/write-admission.md) | Admitting a write by the cost of applying it |
| [write-path-cpu](decisions/write-path-cpu.md) | The CPU of commits and lock checks |
| [snapshot-upsert-rule](decisions/snapshot-upsert-rule.md) | What snapshot isolation validates of an upsert |
| [search-lock-slices](decisions/search-lock-slices.md) | Testing search locks in slices without missing a match |
| [search-refresh](decisions/search-refresh.md) | Repeating a write's searches at its commit timestamp |
| [change-feed](decisions/change-feed.md) | Sorted ranges from storage, and no state for a reader |
| [assumed-vertices](decisions/assumed-vertices.md) | Writes whose prepare checks that their vertices exist |
| [stable-timestamps](decisions/stable-timestamps.md) | Reads at a timestamp that trails the commits in progress |
| [restore-to-a-time](decisions/restore-to-a-time.md) | Merging a backup with the archived feed, and S3 |
| [commit-history](decisions/commit-history.md) | One time and one schema for each timestamp |

## Reads and storage

| Entry | Subject |
| --- | --- |
| [adjacency-layout](decisions/adjacency-layout.md) | The key layout of edges |
| [history-and-cache](decisions/history-and-cache.md) | The change log and the read cache |
| [history-skipping](decisions/history-skipping.md) | Reads whose cost does not grow with the snapshot's age |
| [label-keys](decisions/label-keys.md) | Scanning a label, and counts, without work on the loop |
| [expiry](decisions/expiry.md) | Finding and removing expired elements, and dropping hubs |
| [erasure](decisions/erasure.md) | When a deleted value leaves every file |
| [miss-path](decisions/miss-path.md) | Cache misses off the event loop |
| [data-larger-than-memory](decisions/data-larger-than-memory.md) | Runs with a cache smaller than the graph |
| [packed-cache](decisions/packed-cache.md) | The layout of the read cache, and the order of warming |
| [rocksdb-tuning](decisions/rocksdb-tuning.md) | RocksDB's options |
| [read-batching](decisions/read-batching.md) | Sharing calls among reads |
| [packed-answers](decisions/packed-answers.md) | Serving reads without creating objects |
| [read-protocol](decisions/read-protocol.md) | Late results, windows and bounded waits |
| [follower-reads](decisions/follower-reads.md) | Read barriers, forwarding and slow replicas |
| [front-cache](decisions/front-cache.md) | A coherent cache on front servers, updated in place from a change stream |
| [front-cache-table](decisions/front-cache-table.md) | Why the first front cache was slower than none, and its lock-free table |
| [replicated-filter](decisions/replicated-filter.md) | Bloom filters of the vertices that pass a rare test |
| [filters-by-default](decisions/filters-by-default.md) | Why the filters are on although the rest of the cache is off |
| [interest-sets](decisions/interest-sets.md) | The keys that a front server follows and admits, and those that it keeps under a new leader |
| [key-filters](decisions/key-filters.md) | Filters of the rows and claims that exist, for new ids and unique values |
| [disk-stalls](decisions/disk-stalls.md) | Slow log syncs beside preallocations and deletions |
| [neighbor-filters](decisions/neighbor-filters.md) | Filters of the neighbors in long lists, for `mergeE` |

## Indexes

| Entry | Subject |
| --- | --- |
| [index-freshness](decisions/index-freshness.md) | Searches that reflect every acknowledged write |
| [equal-values-in-indexes](decisions/equal-values-in-indexes.md) | One key for equal values |
| [index-shard-growth](decisions/index-shard-growth.md) | Adding shards with index nodes |
| [search-and-request-costs](decisions/search-and-request-costs.md) | The fixed costs of a search and of a request |

## Queries

| Entry | Subject |
| --- | --- |
| [batched-executor](decisions/batched-executor.md) | The logical plan and its executor |
| [executor-against-neo4j](decisions/executor-against-neo4j.md) | Where the fraud queries spend their CPU, expressions without operators, path pruning, streamed edge pages, and shortest paths past supernodes |
| [executor-costs](decisions/executor-costs.md) | Larger windows, cached plans, encoded edges, the order of large queries, and what is still slower than 0.1.0 |
| [fast-path](decisions/fast-path.md) | The executor's predecessor |
| [general-path-batching](decisions/general-path-batching.md) | Batching reads under TinkerPop's steps |
| [script-parser](decisions/script-parser.md) | Parsing scripts and decoding requests |
| [query-semantics](decisions/query-semantics.md) | Optimizations that changed results |
| [plan-node-traits](decisions/plan-node-traits.md) | One exhaustive classification of plan nodes |
| [empty-selections](decisions/empty-selections.md) | Empty lists of ids, and empty matches of a merge |
| [ordered-properties-of-a-new-element](decisions/ordered-properties-of-a-new-element.md) | The order of `property()` steps after `addV()` and `addE()` |
| [value-semantics](decisions/value-semantics.md) | Equality, sums and conversions |
| [path-equality](decisions/path-equality.md) | Correcting the equality of paths without replacing TinkerPop's classes |
| [vertex-property-ids-are-strings](decisions/vertex-property-ids-are-strings.md) | Unique ids of vertex properties |
| [request-templates](decisions/request-templates.md) | Binding plans from the bytes of recurring requests |
| [id-columns](decisions/id-columns.md) | Columns of ids, encoded rows and filters, and a lane's profile against its floor |
| [access-paths](decisions/access-paths.md) | Incremental sorts, look-ups by values of the row, index intersection, pair seeks, counting edges and the type of an extremum |
| [shapes-and-features-against-0.3.0](decisions/shapes-and-features-against-0.3.0.md) | Why list properties, `subgraph` and `triangles` were slower than on 0.3.0 |
| [composite-and-edge-indexes](decisions/composite-and-edge-indexes.md) | Indexes on several properties and on edges, and the conflicts between components |

## Clients and commands

| Entry | Subject |
| --- | --- |
| [whole-graph-jobs](decisions/whole-graph-jobs.md) | Components, export, backup and verification without a time limit |
| [backup-integrity-and-fencing](decisions/backup-integrity-and-fencing.md) | Checksums, the S3 client, and fences for stalled jobs, restores and batches |
| [driver-sessions](decisions/driver-sessions.md) | Transactions from every stock driver |
| [driver-values](decisions/driver-values.md) | Values that a client cannot read |
| [unauthenticated-input](decisions/unauthenticated-input.md) | Limits before authentication |
| [unauthenticated-budget](decisions/unauthenticated-budget.md) | One budget for every kind of input before a login |
| [unknown-session-and-key](decisions/unknown-session-and-key.md) | A refusal fails closed if its session or idempotency key is unknown |
| [safe-defaults](decisions/safe-defaults.md) | Ignored input, and changes without consent |
| [bulk-load](decisions/bulk-load.md) | Loading through ordinary transactions |
| [csv-ambiguity](decisions/csv-ambiguity.md) | What the CSV loader refuses |
| [restore-resume](decisions/restore-resume.md) | Resuming a restore, and keeping a load in its cluster |
| [session-binding](decisions/session-binding.md) | Binding a session to the connection that ended its last transaction |
| [lost-javascript-maps-are-tracked-at-run-time](decisions/lost-javascript-maps-are-tracked-at-run-time.md) | A marker in place of the flow analysis of JavaScript's empty maps |

## Scheduling and overload

| Entry | Subject |
| --- | --- |
| [shared-connections](decisions/shared-connections.md) | Work classes, paced connections and memory pools |
| [flush-delay](decisions/flush-delay.md) | The batching that paced connections replaced |
| [storage-loop](decisions/storage-loop.md) | The costs of a storage node's single event loop |
| [storage-loops](decisions/storage-loops.md) | Several event loops per storage node |
| [front-server-costs](decisions/front-server-costs.md) | The CPU of the Gremlin port |
| [front-admission](decisions/front-admission.md) | Deadlines, memory, admission, draining and warm-up |
| [fallback-memory](decisions/fallback-memory.md) | Counting the memory of the fallback, and what `bench stress` found |
| [bounded-intent-records](decisions/bounded-intent-records.md) | Applying an entry with any amount of index keys |
| [heap-budgets](decisions/heap-budgets.md) | Scans of long histories, and dividing a small heap |
| [isolation](decisions/isolation.md) | Why heavy work raised the p99 of payments, and pacing it |
| [saturation](decisions/saturation.md) | Pacing and shedding on saturated lanes, and a slow leader |
| [hot-partition](decisions/hot-partition.md) | Costs that grew with delay, the prepare window, and the round trips of writes |
| [tail-latency](decisions/tail-latency.md) | The causes of p99 on one host |
| [threads-and-ticks](decisions/threads-and-ticks.md) | Threads that follow the load, direct writes, and passing requests between lanes |
| [light-load](decisions/light-load.md) | Why several lanes were slower than one at 1,000 operations/s |
| [backlog-allowance](decisions/backlog-allowance.md) | Admission after elections and pauses, and at three times the capacity |

## Measurements

| Entry | Subject |
| --- | --- |
| [baseline](measurements/baseline.md) | The gain over running every traversal on TinkerPop's steps |
| [janusgraph-comparison](measurements/janusgraph-comparison.md) | Tuning JanusGraph for the comparison |
| [many-machines](measurements/many-machines.md) | Runs on 12 to 120 machines |
| [feature-costs](measurements/feature-costs.md) | The cost of each Gremlin feature by input size |
| [query-shapes-0.1.0](measurements/query-shapes-0.1.0.md) | The latency of 41 query shapes on release 0.1.0, and beside the executor |
| [performance-0.1.0](measurements/performance-0.1.0.md) | Every benchmark run of release 0.1.0 |
| [release-check-0.3.0](measurements/release-check-0.3.0.md) | The release check of 0.3.0 |
| [release-check-0.4.0](measurements/release-check-0.4.0.md) | The upgrades and old bugs in the release check of 0.4.0 |
| [final-check-0.4.0](measurements/final-check-0.4.0.md) | The deliberate bugs, named scenarios, remaining old bugs and last changes of 0.4.0 |
| [performance-0.3.0](measurements/performance-0.3.0.md) | What the fixes of release 0.3.0 cost |
| [boundedness](measurements/boundedness.md) | What grows during an hour of load |
| [figures-of-earlier-releases](measurements/figures-of-earlier-releases.md) | What the manual reported for releases 0.1.0 to 0.3.0 |
| [target-on-120-machines](measurements/target-on-120-machines.md) | Two runs at 590,000 operations/s: a collapse of the index tier, the five minutes, and the limits at ten times the size |
| [thirty-machines](measurements/thirty-machines.md) | The stages of a call on 30 machines, the cache against none, pinned threads and the lag |
| [time-at-full-size](measurements/time-at-full-size.md) | Where the time goes on 120 machines, against the limits |
| [capacity-search](decisions/capacity-search.md) | How `bench capacity` searches |
| [capacity-0.3.0](measurements/capacity-0.3.0.md) | The capacity of release 0.3.0 with both mixes |
| [simulated-costs](decisions/simulated-costs.md) | Counts that repeat on any host |
| [lean-request-path](measurements/lean-request-path.md) | The profile of a lane, each change's gain, and one that was reverted |
| [lane-profile](measurements/lane-profile.md) | The flat profile of a lane, JVM options, and four lanes against one |
| [growth](measurements/growth.md) | Growth from 3 to 12 nodes under load, and the capacity of a grown cluster |
| [change-feed-cost](measurements/change-feed-cost.md) | CPU, disk, reader latency and catch-up with the change feed on and off |
| [capacity-of-the-first-changes](measurements/capacity-of-the-first-changes.md) | The joint gain of request templates and the write path over 0.3.0 |
| [capacity-with-threads-and-the-cache](measurements/capacity-with-threads-and-the-cache.md) | Twice the capacity of 0.3.0, and the cache winning on a small graph |
| [performance-0.4.0](measurements/performance-0.4.0.md) | Release 0.4.0 against 0.3.0, and the front cache on 200 million edges |
| [breadth-0.4.0](measurements/breadth-0.4.0.md) | Each new feature of 0.4.0 through its interfaces, on a small and a ten times larger input |
| [front-cache-loop](measurements/front-cache-loop.md) | The cache's loop on 30 machines, its limit on changes, cold starts, and why the cache is off by default |
| [lane-timers-at-180-partitions](measurements/lane-timers-at-180-partitions.md) | Work of a front server that grew with the partitions and the pending calls |
| [cache-splits-and-stable-timestamps-under-test](measurements/cache-splits-and-stable-timestamps-under-test.md) | The front cache, splits and stable timestamps under an independent test |
| [black-box-check-0.4.0](measurements/black-box-check-0.4.0.md) | Indexes, the cache, splits, the feed and the upgrade of 0.4.0 under an independent checker |
| [failures-at-peak-traffic](measurements/failures-at-peak-traffic.md) | The `peak_*` scenarios of the fault runner |

## Verification

| Entry | Subject |
| --- | --- |
| [simulator](decisions/simulator.md) | The simulator and its history checker |
| [fault-runner](decisions/fault-runner.md) | Checking real processes from outside |
| [recovery-stalls](decisions/recovery-stalls.md) | Why 28 of 17,000 recoveries never ended |
| [benchmark-checker](decisions/benchmark-checker.md) | Checking every answer of the benchmark |
| [independent-check](measurements/independent-check.md) | The long fault runs, and a review of the checkers |
| [fault-runs-0.1.0](measurements/fault-runs-0.1.0.md) | The final fault runs of release 0.1.0 |
| [release-review](measurements/release-review.md) | A review against the contracts of libraries and protocols |
| [build-checks](decisions/build-checks.md) | Structure checks and parallel tests |
| [library-updates](decisions/library-updates.md) | Which libraries release 0.4.0 updates, and which it keeps |
| [fuzzer-differences](measurements/fuzzer-differences.md) | What the query fuzzers still report |
| [capacity-after-the-fixes-of-0.4.0](measurements/capacity-after-the-fixes-of-0.4.0.md) | The capacity of one host, against release 0.4.0 |
| [weakened-checks](measurements/weakened-checks.md) | Reviews of changed and loosened tests |
| [unreproduced-memory-and-clock-risks](decisions/unreproduced-memory-and-clock-risks.md) | Risks of memory and clocks that were not reproduced |
| [fixes-of-known-bugs-under-test](measurements/fixes-of-known-bugs-under-test.md) | What an independent test of the fixes after 0.3.0 found |
| [speed-changes-and-feed-under-test](measurements/speed-changes-and-feed-under-test.md) | An independent test of the templates, the write path, the counters, the feed, the cache and the search refresh |
| [open-work-after-the-first-changes](decisions/open-work-after-the-first-changes.md) | What the cache, the feed, splits and the failure fixes still lack |
