# Journal

Each entry records one decision or one series of runs: the problem, the options, the measurements and the failures. An entry describes the
code at the time of writing, and the [manual](../README.md#manual) describes the present. In older entries, the "general path" is today's
fallback, and the "fast path" is what the executor replaced.

## Replication and recovery

| Entry | Subject |
| --- | --- |
| [raft-core](raft-core.md) | A deterministic Raft that tolerates old and empty disks |
| [write-ahead-log](write-ahead-log.md) | One log for several Raft groups |
| [replication-cycle](replication-cycle.md) | Pacing syncs and appends, and the cost of writes |
| [storage-cpu](storage-cpu.md) | Hand-overs, pauses, allocation and compile time of a storage node |
| [timestamps](timestamps.md) | Ordering requests without trusting a clock |
| [replaced-processes](replaced-processes.md) | Keeping a replaced process from voting |
| [restart-record](restart-record.md) | Resuming at once after a process restart |
| [data-loss-consent](data-loss-consent.md) | Requiring the operator's consent after a lost majority |
| [recovery-epochs](recovery-epochs.md) | Detecting and repairing lost commits |
| [replica-repair](replica-repair.md) | Rebuilds that finish under writes and over slow links |

## Cluster management

| Entry | Subject |
| --- | --- |
| [replica-placement](replica-placement.md) | Rebuilding, moving and draining replicas |
| [partial-failures](partial-failures.md) | Slow nodes and broken links |
| [cluster-identity](cluster-identity.md) | Binding nodes and directories to one cluster |
| [warm-up](warm-up.md) | Compiling the request paths before a node is ready |
| [rolling-upgrades](rolling-upgrades.md) | Upgrading without a stop |
| [node-process](node-process.md) | One entry point and one set of JVM options |

## Transactions

| Entry | Subject |
| --- | --- |
| [commit-protocol](commit-protocol.md) | Committing in one replication round |
| [decided-commits](decided-commits.md) | Reading a commit before its decision is logged |
| [front-transactions](front-transactions.md) | Snapshot reads and buffered writes on the front server |
| [hot-keys](hot-keys.md) | Blind writes and counters on one vertex |
| [check-then-write](check-then-write.md) | Edge ranges and snapshot isolation |
| [expiry-units](expiry-units.md) | Epoch seconds and milliseconds in expiry rules |
| [upserts](upserts.md) | Concurrent upserts without a unique index |
| [write-admission](write-admission.md) | Admitting a write by the cost of applying it |
| [write-path-cpu](write-path-cpu.md) | The CPU of commits and lock checks |

## Reads and storage

| Entry | Subject |
| --- | --- |
| [adjacency-layout](adjacency-layout.md) | The key layout of edges |
| [history-and-cache](history-and-cache.md) | The change log and the read cache |
| [history-skipping](history-skipping.md) | Reads whose cost does not grow with the snapshot's age |
| [label-keys](label-keys.md) | Scanning a label, and counts, without work on the loop |
| [expiry](expiry.md) | Finding and removing expired elements, and dropping hubs |
| [erasure](erasure.md) | When a deleted value leaves every file |
| [miss-path](miss-path.md) | Cache misses off the event loop |
| [data-larger-than-memory](data-larger-than-memory.md) | Runs with a cache smaller than the graph |
| [packed-cache](packed-cache.md) | The layout of the read cache, and the order of warming |
| [rocksdb-tuning](rocksdb-tuning.md) | RocksDB's options |
| [read-batching](read-batching.md) | Sharing calls among reads |
| [packed-answers](packed-answers.md) | Serving reads without creating objects |
| [read-protocol](read-protocol.md) | Late results, windows and bounded waits |
| [follower-reads](follower-reads.md) | Read barriers, forwarding and slow replicas |

## Indexes

| Entry | Subject |
| --- | --- |
| [index-freshness](index-freshness.md) | Searches that reflect every acknowledged write |
| [equal-values-in-indexes](equal-values-in-indexes.md) | One key for equal values |
| [index-shard-growth](index-shard-growth.md) | Adding shards with index nodes |
| [search-and-request-costs](search-and-request-costs.md) | The fixed costs of a search and of a request |

## Queries

| Entry | Subject |
| --- | --- |
| [batched-executor](batched-executor.md) | The logical plan and its executor |
| [executor-against-neo4j](executor-against-neo4j.md) | Where the fraud queries spend their CPU, expressions without operators, path pruning, streamed edge pages, and shortest paths past supernodes |
| [executor-costs](executor-costs.md) | Larger windows, cached plans, encoded edges, the order of large queries, and what is still slower than 0.1.0 |
| [fast-path](fast-path.md) | The executor's predecessor |
| [general-path-batching](general-path-batching.md) | Batching reads under TinkerPop's steps |
| [script-parser](script-parser.md) | Parsing scripts and decoding requests |
| [query-semantics](query-semantics.md) | Optimizations that changed results |
| [value-semantics](value-semantics.md) | Equality, sums and conversions |

## Clients and commands

| Entry | Subject |
| --- | --- |
| [whole-graph-jobs](whole-graph-jobs.md) | Components, export, backup and verification without a time limit |
| [driver-sessions](driver-sessions.md) | Transactions from every stock driver |
| [driver-values](driver-values.md) | Values that a client cannot read |
| [unauthenticated-input](unauthenticated-input.md) | Limits before authentication |
| [safe-defaults](safe-defaults.md) | Ignored input, and changes without consent |
| [bulk-load](bulk-load.md) | Loading through ordinary transactions |
| [csv-ambiguity](csv-ambiguity.md) | What the CSV loader refuses |
| [restore-resume](restore-resume.md) | Resuming a restore, and keeping a load in its cluster |

## Scheduling and overload

| Entry | Subject |
| --- | --- |
| [shared-connections](shared-connections.md) | Work classes, paced connections and memory pools |
| [flush-delay](flush-delay.md) | The batching that paced connections replaced |
| [storage-loop](storage-loop.md) | The costs of a storage node's single event loop |
| [storage-loops](storage-loops.md) | Several event loops per storage node |
| [front-server-costs](front-server-costs.md) | The CPU of the Gremlin port |
| [front-admission](front-admission.md) | Deadlines, memory, admission, draining and warm-up |
| [fallback-memory](fallback-memory.md) | Counting the memory of the fallback, and what `bench stress` found |
| [heap-budgets](heap-budgets.md) | Scans of long histories, and dividing a small heap |
| [isolation](isolation.md) | Why heavy work raised the p99 of payments, and pacing it |
| [saturation](saturation.md) | Pacing and shedding on saturated lanes, and a slow leader |
| [hot-partition](hot-partition.md) | Costs that grew with delay, the prepare window, and the round trips of writes |
| [tail-latency](tail-latency.md) | The causes of p99 on one host |

## Measurements

| Entry | Subject |
| --- | --- |
| [baseline](baseline.md) | The gain over running every traversal on TinkerPop's steps |
| [janusgraph-comparison](janusgraph-comparison.md) | Tuning JanusGraph for the comparison |
| [many-machines](many-machines.md) | Runs on 12 to 120 machines |
| [feature-costs](feature-costs.md) | The cost of each Gremlin feature by input size |
| [query-shapes-0.1.0](query-shapes-0.1.0.md) | The latency of 41 query shapes on release 0.1.0, and beside the executor |
| [performance-0.1.0](performance-0.1.0.md) | Every benchmark run of release 0.1.0 |
| [boundedness](boundedness.md) | What grows during an hour of load |

## Verification

| Entry | Subject |
| --- | --- |
| [simulator](simulator.md) | The simulator and its history checker |
| [fault-runner](fault-runner.md) | Checking real processes from outside |
| [recovery-stalls](recovery-stalls.md) | Why 28 of 17,000 recoveries never ended |
| [benchmark-checker](benchmark-checker.md) | Checking every answer of the benchmark |
| [independent-check](independent-check.md) | The long fault runs, and a review of the checkers |
| [fault-runs-0.1.0](fault-runs-0.1.0.md) | The final fault runs of release 0.1.0 |
| [release-review](release-review.md) | A review against the contracts of libraries and protocols |
| [build-checks](build-checks.md) | Structure checks and parallel tests |
