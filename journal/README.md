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
| [release-check-0.3.0](release-check-0.3.0.md) | The release check of 0.3.0 |
| [performance-0.3.0](performance-0.3.0.md) | What the fixes of release 0.3.0 cost |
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

## Bugs of release 0.2.0, and of their fixes

| Entry | Subject |
| --- | --- |
| [backup-1-stalled-job](bug-backup-1-stalled-job.md) | A stalled job destroyed the backup or export that `--resume` had finished |
| [backup-2-paused-front-server](bug-backup-2-paused-front-server.md) | One paused front server blocked every job for 10 minutes |
| [backup-3-quadratic-array-merge](bug-backup-3-quadratic-array-merge.md) | A row with a large array blocked a front server |
| [backup-4-batch-memory](bug-backup-4-batch-memory.md) | Restores and loads exhausted a front server's heap |
| [backup-6-second-plain-header](bug-backup-6-second-plain-header.md) | A second header in plain CSV was loaded as data |
| [backup-7-half-dropped-vertex](bug-backup-7-half-dropped-vertex.md) | A backup restored a half-dropped vertex |
| [backup-8-long-export-field](bug-backup-8-long-export-field.md) | An export with one large vertex could not be loaded |
| [backup-9-full-vertex-restore](bug-backup-9-full-vertex-restore.md) | A vertex at the 16 MiB limit made a verified backup unrestorable |
| [backup-10-abandoned-pins-block-jobs](bug-backup-10-abandoned-pins-block-jobs.md) | Two interrupted backups blocked all backups and index builds |
| [backup-11-skipped-data-files](bug-backup-11-skipped-data-files.md) | `load DIRECTORY` skipped damaged data files and exited with 0 |
| [backup-12-update-single-number](bug-backup-12-update-single-number.md) | `--update-single` kept a different number |
| [backup-13-resume-damaged-files](bug-backup-13-resume-damaged-files.md) | `--resume` certified files that were damaged after the interruption |
| [backup-14-unlabeled-rows](bug-backup-14-unlabeled-rows.md) | Rows without a label raced with the rows that had it |
| [backup-15-component-batches](bug-backup-15-component-batches.md) | `components --write-property` failed on large vertices |
| [backup-16-rounded-id-spellings](bug-backup-16-rounded-id-spellings.md) | Rounded ids in other spellings merged vertices |
| [backup-17-component-name](bug-backup-17-component-name.md) | A component was not named after its shortest id |
| [backup-omits-replaced-index](bug-backup-omits-replaced-index.md) | A backup could omit an index that had just become ready |
| [ci-prepare-near-deadline](bug-ci-prepare-near-deadline.md) | A commit was prepared with too little time left to learn its outcome |
| [clients-1-strategy-option-interpolation](bug-clients-1-strategy-option-interpolation.md) | A strategy option read the front server's files and environment |
| [clients-2-bulk-set](bug-clients-2-bulk-set.md) | One small GraphSON message without credentials exhausted the heap |
| [clients-3-python-read-timeout](bug-clients-3-python-read-timeout.md) | Python's `commit()` returned after a failed commit that outlasted `read_timeout` |
| [clients-4-reset-on-stop](bug-clients-4-reset-on-stop.md) | HTTP clients behind HAProxy lost connections on SIGTERM |
| [clients-5-element-in-predicate](bug-clients-5-element-in-predicate.md) | An element inside a predicate equalled nothing |
| [clients-6-python-refused-close](bug-clients-6-python-refused-close.md) | Python's `commit()` over HTTP returned after a password change |
| [clients-7-locale](bug-clients-7-locale.md) | Commands damaged non-ASCII arguments without a UTF-8 locale (also backup-5) |
| [clients-8-user-file-race](bug-clients-8-user-file-race.md) | `user add` restored a user that was removed meanwhile |
| [clients-9-commit-after-refusal](bug-clients-9-commit-after-refusal.md) | `commit()` applied the rest of a transaction after one of its requests had failed |
| [clients-10-misplaced-key](bug-clients-10-misplaced-key.md) | A misplaced idempotency key was ignored |
| [clients-11-explain-role](bug-clients-11-explain-role.md) | `explain` of a write was refused for the role `read` |
| [clients-12-javascript-types](bug-clients-12-javascript-types.md) | Some result types terminated a Node.js process |
| [clients-13-http-transaction-on-stop](bug-clients-13-http-transaction-on-stop.md) | SIGTERM ended an HTTP transaction at its next request |
| [clients-14-reload-behind-passwords](bug-clients-14-reload-behind-passwords.md) | A removed user kept writing while wrong passwords were queued |
| [core-1-follower-pauses-delay-failover](bug-core-1-follower-pauses-delay-failover.md) | Earlier pauses of a follower delayed the replacement of a stalled leader |
| [core-2-quadratic-recovery](bug-core-2-quadratic-recovery.md) | A front server that died during wide commits stopped the cluster |
| [corrupt-disk-message](bug-corrupt-disk-message.md) | The message for a damaged identity file did not say "corrupt" |
| [drivers-1-managed-session](bug-drivers-1-managed-session.md) | Bytecode writes of a session with `manageTransaction` were never committed |
| [drivers-2-shared-options](bug-drivers-2-shared-options.md) | JavaScript writes took another request's idempotency key |
| [drivers-3-arguments-sent-as-maps](bug-drivers-3-arguments-sent-as-maps.md) | A JavaScript `Set` or `toLong()` arrived as a map, and `drop()` deleted the excluded vertices |
| [drivers-4-truncated-stream](bug-drivers-4-truncated-stream.md) | Open: JavaScript's `client.stream()` ends normally when its front server dies |
| [drivers-5-delayed-script](bug-drivers-5-delayed-script.md) | A delayed script committed by itself after its transaction was rolled back |
| [drivers-6-binary-value](bug-drivers-6-binary-value.md) | Reading a vertex with a binary property terminated a Node.js process |
| [drivers-7-bytecode-read-in-session](bug-drivers-7-bytecode-read-in-session.md) | After one bytecode read, the scripts of a session were never committed |
| [drivers-8-bytecode-operands](bug-drivers-8-bytecode-operands.md) | Bytecode was exempt from the checks of a predicate's operands |
| [engine-1-sweep-memory](bug-engine-1-sweep-memory.md) | Background sweeps copied 256 values of any size (engine-1 = leads-10) |
| [engine-2=leads-3-order-of-mixed-numbers](bug-engine-2=leads-3-order-of-mixed-numbers.md) | Pages of a sort over mixed number types overlapped |
| [engine-3-wide-edge-removal](bug-engine-3-wide-edge-removal.md) | Removing a wide edge during an order change took properties x size of memory |
| [engine-4-many-edge-labels](bug-engine-4-many-edge-labels.md) | A vertex with very many edge labels exhausted the heap of idle nodes |
| [engine-5-long-ids-in-commit](bug-engine-5-long-ids-in-commit.md) | Edges between long ids exhausted the front server's heap |
| [engine-6-queued-responses](bug-engine-6-queued-responses.md) | Concurrent reads of large vertices made a front server exit |
| [engine-7-expiry-with-large-edges](bug-engine-7-expiry-with-large-edges.md) | An expired vertex with a few large edges was never removed (engine-7 = upgrade-5) |
| [failed-replacement-drops-unique-index](bug-failed-replacement-drops-unique-index.md) | A failed replacement of a unique index left no index |
| [fuzz-1-label-of-dropped-vertex](bug-fuzz-1-label-of-dropped-vertex.md) | On the executor, a dropped vertex failed `hasLabel()` |
| [fuzz-2-group-with-two-reductions](bug-fuzz-2-group-with-two-reductions.md) | `group().by(k).by(sum().fold())` differed between the paths |
| [fuzz-3-loop-with-nested-barrier-in-write](bug-fuzz-3-loop-with-nested-barrier-in-write.md) | A loop with a nested barrier saw other writes on the executor |
| [fuzz-4-merged-traversers-before-write](bug-fuzz-4-merged-traversers-before-write.md) | A filter in a child traversal missed the write for an equal traverser |
| [history-2-replica-stops-applying](bug-history-2-replica-stops-applying.md) | A replica stopped applying entries after a snapshot |
| [history-3-resend-order](bug-history-3-resend-order.md) | A resend returned a sorted set in another order |
| [history-4-prepare-above-message-limit](bug-history-4-prepare-above-message-limit.md) | A write just below the message limit made two storage nodes exit |
| [index-1-respelled-address](bug-index-1-respelled-address.md) | An address that was respelled during the build of a unique index lost its claim |
| [index-2-stale-search-in-transaction](bug-index-2-stale-search-in-transaction.md) | A search in `g.tx()` silently returned stale vertices |
| [index-3-intents-of-large-texts](bug-index-3-intents-of-large-texts.md) | One write to a text index exhausted the heap of every replica, or blocked its loop (index-3, known-C7) |
| [index-4-upserts-with-within](bug-index-4-upserts-with-within.md) | Two upserts with one `within()` search both created a vertex |
| [index-7-rejected-unique-owner](bug-index-7-rejected-unique-owner.md) | A property that ruled out the owner of a unique value was not validated |
| [index-8-long-fuzzy-words](bug-index-8-long-fuzzy-words.md) | One fuzzy search with long words blocked a lane for 30 s |
| [index-9-retired-postings](bug-index-9-retired-postings.md) | Retired postings of many indexes exhausted the heap of all index nodes |
| [index-10-replaced-shard](bug-index-10-replaced-shard.md) | A replaced index shard was never closed or deleted (index-10 = index-17) |
| [index-11-backfill-of-many-values](bug-index-11-backfill-of-many-values.md) | A unique index could not be built over many or large values (index-11 = upgrade-9) |
| [index-12-snapshot-edge-upserts](bug-index-12-snapshot-edge-upserts.md) | Upserts through a vertex's edges duplicated under snapshot isolation |
| [index-13-lookup-then-add](bug-index-13-lookup-then-add.md) | In `g.tx()`, a look-up with `hasNot()` or a top-level `or()` did not guard the addition after it |
| [index-14-search-of-large-vertices](bug-index-14-search-of-large-vertices.md) | Adding an index made a search over large vertices fail |
| [index-15-unique-float-and-decimal](bug-index-15-unique-float-and-decimal.md) | A unique `double` index kept `19.99f` and `19.99m` apart |
| [index-16-posting-scan-of-large-vertex](bug-index-16-posting-scan-of-large-vertex.md) | The build of a text index never finished if one vertex had very many words |
| [known-C1-concurrent-large-writes](bug-known-C1-concurrent-large-writes.md) | Concurrent writes of large vertices exhausted the heap of storage nodes |
| [known-C2-replica-with-small-heap](bug-known-C2-replica-with-small-heap.md) | A replica with a smaller heap than its leader exited on large writes |
| [known-L1-expiry-of-implausible-times](bug-known-L1-expiry-of-implausible-times.md) | Expiry deleted elements whose number was no time, and ignored others in silence (known-L1, known-S7) |
| [known-L2-old-disks-without-consent](bug-known-L2-old-disks-without-consent.md) | A majority on old disks lost writes without consent |
| [known-L3-old-disk-of-sole-voter](bug-known-L3-old-disk-of-sole-voter.md) | The old disk of a sole voter started a second history |
| [known-L6-client-writes-during-restore](bug-known-L6-client-writes-during-restore.md) | A restore gave a client's unique value a second owner |
| [known-L8-replica-comparison](bug-known-L8-replica-comparison.md) | Nothing compared the replicas of a partition |
| [known-S2-password-guessing](bug-known-S2-password-guessing.md) | Wrong passwords could lock valid clients out |
| [known-W1-phantoms](bug-known-W1-phantoms.md) | A write did not conflict with one that added a result to its search |
| [known-W2-unpaired-surrogate-in-name](bug-known-W2-unpaired-surrogate-in-name.md) | A label or key with an unpaired surrogate matched another name |
| [known-W3-collection-operand-in-graphbinary](bug-known-W3-collection-operand-in-graphbinary.md) | GraphBinary loses the collection type of a predicate's operand |
| [known-W4-totals-row](bug-known-W4-totals-row.md) | A totals row became a vertex |
| [known-W6-error-of-pruned-pair](bug-known-W6-error-of-pruned-pair.md) | The executor missed the error of a condition before `dedup()` |
| [known-W10-neptune-full-text-hint](bug-known-W10-neptune-full-text-hint.md) | Neptune's full-text search silently found nothing |
| [known-W12-foreign-directory-of-first-release](bug-known-W12-foreign-directory-of-first-release.md) | The upgrade accepts another cluster's directory of 0.1.0 (not fixed) |
| [last-front-server](bug-last-front-server.md) | `node decommission` removed the last front server |
| [leads-1-demoted-user-commits](bug-leads-1-demoted-user-commits.md) | A user who was demoted to `read` committed an open transaction |
| [leads-2-late-rollback](bug-leads-2-late-rollback.md) | A late `rollback()` succeeded at another or a restarted front server |
| [leads-4-traversal-as-compared-value](bug-leads-4-traversal-as-compared-value.md) | A traversal as the value of `is()` or `hasId()` equalled nothing |
| [leads-7-loops-after-reduction](bug-leads-7-loops-after-reduction.md) | The executor kept `loops()` after a reduction, and modulated a selected null |
| [leads-9-cursor-after-edge-reorder](bug-leads-9-cursor-after-edge-reorder.md) | A paged edge read omitted edges when it changed replica after an order change |
| [libraries-2-graphson-hang](bug-libraries-2-graphson-hang.md) | One malformed GraphSON message without credentials hung a lane |
| [libraries-3-member-names](bug-libraries-3-member-names.md) | JSON member names stayed in a front server's heap |
| [libraries-4-regex-without-character-reads](bug-libraries-4-regex-without-character-reads.md) | A regular expression that read no characters never stopped |
| [libraries-5-idle-buffers](bug-libraries-5-idle-buffers.md) | Idle WebSockets retained all direct memory |
| [libraries-6-yaml-alias](bug-libraries-6-yaml-alias.md) | A YAML alias in a schema file was read as its name |
| [libraries-7-gzip-members](bug-libraries-7-gzip-members.md) | `load` omitted the rest of a gzip file after a damaged member header |
| [libraries-8-lenient-graphson](bug-libraries-8-lenient-graphson.md) | GraphSON values were stored changed (also leads-5) |
| [libraries-9-long-json-tokens](bug-libraries-9-long-json-tokens.md) | `query` failed after a committed write |
| [libraries-10-unwritten-result](bug-libraries-10-unwritten-result.md) | Commands exited with 0 when their result could not be written |
| [manual-false-statements](bug-manual-false-statements.md) | The manual had false statements, and the payment examples reported payments that they had not stored |
| [membership-0-rocksdb-insert-hint](bug-membership-0-rocksdb-insert-hint.md) | A RocksDB insert hint deleted other partitions and indexes (membership-0 = libraries-1) |
| [membership-1-idle-lanes-lose-cluster](bug-membership-1-idle-lanes-lose-cluster.md) | Idle lanes of a front server lost the cluster |
| [membership-2-leader-with-stalled-disk](bug-membership-2-leader-with-stalled-disk.md) | A leader whose disk stalled was never replaced |
| [membership-3-healthy-before-admission](bug-membership-3-healthy-before-admission.md) | A node at a new address was healthy before it had any replica |
| [membership-4-unique-index-without-claims](bug-membership-4-unique-index-without-claims.md) | After old disks, a ready unique index had no claims |
| [membership-5-decommissioned-majority-returns](bug-membership-5-decommissioned-majority-returns.md) | Decommissioned nodes that returned took over the cluster |
| [membership-6-interrupted-repair](bug-membership-6-interrupted-repair.md) | An interrupted repair followed the damaged partition |
| [membership-7-restart-after-address-change](bug-membership-7-restart-after-address-change.md) | After an address change, the next full restart never completed |
| [membership-8-second-process-with-voter-name](bug-membership-8-second-process-with-voter-name.md) | A second process with a voter's name stopped the cluster |
| [membership-9-can-stop-with-lagging-replica](bug-membership-9-can-stop-with-lagging-replica.md) | `CAN STOP` counted a replica that was far behind |
| [membership-10-repair-batch-too-large](bug-membership-10-repair-batch-too-large.md) | The automatic repair repeated a batch that was too large |
| [membership-11-repair-exceeds-pin-limit](bug-membership-11-repair-exceeds-pin-limit.md) | The automatic repair could not pin more than 256 partitions of a loop |
| [membership-lead-recover-while-nodes-start](bug-membership-lead-recover-while-nodes-start.md) | `cluster recover` gave up while nodes were still starting |
| [operator-1-abandoned-commands](bug-operator-1-abandoned-commands.md) | An interrupted `vertex drop` or `schema apply` ran when its paused front server resumed |
| [queries-1-write-after-indexed-or](bug-queries-1-write-after-indexed-or.md) | A write after an indexed `or()` ran twice for some vertices and skipped others |
| [queries-2=index-6-cached-or-search](bug-queries-2=index-6-cached-or-search.md) | A repeated `or()` search missed the request's own writes |
| [queries-3-vertex-property-ids-collide](bug-queries-3-vertex-property-ids-collide.md) | Different vertex properties had one id |
| [queries-4-both-follows-own-edges](bug-queries-4-both-follows-own-edges.md) | On the fallback, `both()` followed the edges that it had just caused |
| [queries-5-filter-crosses-sort-in-write](bug-queries-5-filter-crosses-sort-in-write.md) | In a write, a filter moved in front of a sort, a barrier or `dedup()` |
| [queries-6-limit-in-write](bug-queries-6-limit-in-write.md) | `has(...).limit(n)` before a write passed too few elements |
| [queries-7-pair-lookup-through-dedup](bug-queries-7-pair-lookup-through-dedup.md) | `bothE().dedup().otherV().hasId(v)` returned a vertex that the steps exclude |
| [queries-8-ties-after-child-sort](bug-queries-8-ties-after-child-sort.md) | A sort inside `where()` made the ties of a later sort depend on the index |
| [queries-9-repeat-after-local-sort](bug-queries-9-repeat-after-local-sort.md) | The executor's `repeat()` lost the order of a local sort |
| [queries-10-reduction-without-input](bug-queries-10-reduction-without-input.md) | On the fallback, `optional()` and `local()` ran a reduction without an input |
| [queries-11-edges-of-dropped-vertex](bug-queries-11-edges-of-dropped-vertex.md) | The executor went on along the edges of a dropped vertex |
| [queries-12-text-predicate-on-other-types](bug-queries-12-text-predicate-on-other-types.md) | A text predicate failed on values that the query excludes |
| [queries-13-path-by-adds-entry](bug-queries-13-path-by-adds-entry.md) | The executor's `path().by()` added two entries to the path |
| [queries-14-select-by-reduction](bug-queries-14-select-by-reduction.md) | `select(key).by(count())` invented a row for a traverser without the key |
| [queries-15-string-matches-integer-id](bug-queries-15-string-matches-integer-id.md) | On the fallback, `hasId('5')` matched the id 5 |
| [queries-16-undroppable-edge](bug-queries-16-undroppable-edge.md) | A side effect evaded the value limit, and its edge could never be dropped |
| [queries-17=known-W7-named-group-state](bug-queries-17=known-W7-named-group-state.md) | `select()` of a named group returned internal state |
| [queries-18-quadratic-time-ordered-hops](bug-queries-18-quadratic-time-ordered-hops.md) | An edge order made a time-ordered traversal quadratic |
| [queries-19-unbounded-number-on-fallback](bug-queries-19-unbounded-number-on-fallback.md) | The fallback had no limit on the digits of a computed number |
| [recheck-cluster-1-old-disks-abort-writes](bug-recheck-cluster-1-old-disks-abort-writes.md) | Old disks aborted acknowledged writes before the consent |
| [recheck-cluster-2-undecodable-replica](bug-recheck-cluster-2-undecodable-replica.md) | The replica comparison passed a damaged replica, and its remedy left the index wrong |
| [recheck-cluster-4-ready-without-leader](bug-recheck-cluster-4-ready-without-leader.md) | A replica that heard nothing from its leader stayed ready |
| [recheck-commits-1-snapshot-edge-filters](bug-recheck-commits-1-snapshot-edge-filters.md) | A snapshot write starved although its new edge did not match its check of edges |
| [recheck-commits-2-term-search-conflicts](bug-recheck-commits-2-term-search-conflicts.md) | A write after `call('search')` starved beside writes that did not match the search |
| [recheck-commits-3-search-lock-in-outage](bug-recheck-commits-3-search-lock-in-outage.md) | An undecided searching write blocked matching inserts in all healthy partitions |
| [recheck-commits-4-starved-insert](bug-recheck-commits-4-starved-insert.md) | A stream of searching writes starved an insert that matched their search |
| [recheck-jobs-1-yaml-merge](bug-recheck-jobs-1-yaml-merge.md) | An anchor on a YAML merge captured later keys |
| [recheck-jobs-2-row-with-many-unique-values](bug-recheck-jobs-2-row-with-many-unique-values.md) | One loaded row with very many unique values exhausted a front server's heap |
| [recheck-jobs-3-value-equal-to-id-column-name](bug-recheck-jobs-3-value-equal-to-id-column-name.md) | A value that equalled the name of the id column stopped a plain CSV load |
| [recheck-locks-1-starved-searching-write](bug-recheck-locks-1-starved-searching-write.md) | Writes that read a property starve a searching write that sets it |
| [recheck-locks-2-refused-but-committed](bug-recheck-locks-2-refused-but-committed.md) | A slow write to a contended vertex was reported as not applied, and committed |
| [recheck-queries-1-copied-values-exhaust-heap](bug-recheck-queries-1-copied-values-exhaust-heap.md) | Copying a list value for each traverser exhausted the heap |
| [recheck-queries-2-upsert-by-aggregate](bug-recheck-queries-2-upsert-by-aggregate.md) | An upsert that matched on a result of `aggregate()` added a vertex every time |
| [recheck-queries-3-refusals](bug-recheck-queries-3-refusals.md) | Four refusals still let a part of a transaction commit |
| [recheck-queries-4-upgrade-changes-property-ids](bug-recheck-queries-4-upgrade-changes-property-ids.md) | The upgrade changed vertex property ids |
| [recheck-queries-5-service-in-criterion](bug-recheck-queries-5-service-in-criterion.md) | A service in a `SubgraphStrategy` criterion recursed without end |
| [recheck-queries-7-null-strategy-option](bug-recheck-queries-7-null-strategy-option.md) | A strategy option with the value null was refused |
| [simulator-1-empty-voters-found-second-cluster](bug-simulator-1-empty-voters-found-second-cluster.md) | Empty voters and new nodes founded a second cluster |
| [stress-1-one-way-cut-stops-reads](bug-stress-1-one-way-cut-stops-reads.md) | A one-way cut between zones made partitions unreadable |
| [stress-2-large-write-on-slow-link](bug-stress-2-large-write-on-slow-link.md) | A large write on a slow link caused elections and never committed |
| [stress-3-log-fills-disk](bug-stress-3-log-fills-disk.md) | The log that was kept for a stopped node filled the other disks |
| [stress-4-large-vertex-on-slow-link](bug-stress-4-large-vertex-on-slow-link.md) | A large vertex could not be read over a slow link |
| [stress-5-audit-on-broken-link](bug-stress-5-audit-on-broken-link.md) | `graph verify` failed while one link was broken |
| [stress-6-ready-without-state](bug-stress-6-ready-without-state.md) | A storage node without its state was ready |
| [stress-7-full-disk-in-compaction](bug-stress-7-full-disk-in-compaction.md) | A full disk during a compaction went unnoticed |
| [stress-8-full-pool-scan](bug-stress-8-full-pool-scan.md) | A burst of small reads that filled a lane's memory pool blocked it for 30 s |
| [stress-9-schema-apply-waits-for-isolated-replica](bug-stress-9-schema-apply-waits-for-isolated-replica.md) | `schema apply` waited for an index node that was cut off from storage |
| [transactions-1-retry-reuses-predicate](bug-transactions-1-retry-reuses-predicate.md) | The retry of a write with `where(P)` ran another query |
| [transactions-2-snapshot-option-spreads](bug-transactions-2-snapshot-option-spreads.md) | One statement's `snapshot` option applied to a whole script |
| [transactions-3-recreated-edge-keeps-properties](bug-transactions-3-recreated-edge-keeps-properties.md) | A recreated edge was committed with the properties of the dropped one |
| [transactions-4-conflicting-batch-member](bug-transactions-4-conflicting-batch-member.md) | A few requests that kept conflicting aborted every batch of a counter |
| [transactions-5-slow-request-in-queue](bug-transactions-5-slow-request-in-queue.md) | One slow write blocked a counter's queue, whose requests then got `UNKNOWN_OUTCOME` |
| [transactions-6-returned-vertex-is-validated](bug-transactions-6-returned-vertex-is-validated.md) | On the fallback, a write that returned its vertex conflicted with writes of other keys |
| [transactions-7-resend-options](bug-transactions-7-resend-options.md) | A resend with another timeout was refused as a different write (also leads-8) |
| [transactions-8-aggregate-as-value](bug-transactions-8-aggregate-as-value.md) | The result of `aggregate()` was stored without its duplicates |
| [transactions-9-repeated-whole-reads](bug-transactions-9-repeated-whole-reads.md) | Alternating writes and `valueMap()` on one vertex exhausted the front server's heap |
| [transactions-10-shared-collection-values](bug-transactions-10-shared-collection-values.md) | One request's `sack(addAll)` was committed by another's write |
| [unique-index-label-change](bug-unique-index-label-change.md) | Duplicates could commit while a unique index on all labels replaced one with a label |
| [upgrade-1-large-vertex-restore](bug-upgrade-1-large-vertex-restore.md) | A backup with a vertex above 16 MiB verified, but could not be restored |
| [upgrade-2-pending-mark](bug-upgrade-2-pending-mark.md) | `vertex drop` reported that it had changed nothing, and the cluster then dropped the vertex |
| [upgrade-3-copies-of-unique-values](bug-upgrade-3-copies-of-unique-values.md) | Dropped unique values stayed in the cursor of a rebuild and in the list of duplicates |
| [upgrade-6-slow-resumption-of-drops](bug-upgrade-6-slow-resumption-of-drops.md) | Interrupted drops continued at one per 5 s and partition |
| [upgrade-8-restarts-postpone-log-erasure](bug-upgrade-8-restarts-postpone-log-erasure.md) | Frequent restarts kept dropped values in the Raft log |
| [upgrade-10-restore-blocks-drops](bug-upgrade-10-restore-blocks-drops.md) | An abandoned restore kept interrupted drops from continuing |
| [user-1-expiry-rule-replaced](bug-user-1-expiry-rule-replaced.md) | A schema file replaced an expiry rule without consent |
| [user-2-refused-decommission-removes-first-node](bug-user-2-refused-decommission-removes-first-node.md) | A refused decommission of two nodes removed the first |
| [user-3-schema-show-during-change](bug-user-3-schema-show-during-change.md) | `schema apply` refused the output of `schema show` after an interrupted change |
| [user-4-locale-digits](bug-user-4-locale-digits.md) | Storage nodes exited in a locale with non-ASCII digits |
| [user-5-can-stop-with-unreachable-node](bug-user-5-can-stop-with-unreachable-node.md) | `CAN STOP` and `/health` counted a node that no peer could reach |
| [user-6-fallback-to-dead-server](bug-user-6-fallback-to-dead-server.md) | HAProxy sent half of the clients only to a dead front server while none was healthy |
| [user-7-lost-session-close](bug-user-7-lost-session-close.md) | A graceful stop terminated Node.js applications that use `g.tx()` |
| [user-8-services-ignore-graph-filters](bug-user-8-services-ignore-graph-filters.md) | `call()` ignored `PartitionStrategy` and `SubgraphStrategy` |
| [verify-during-index-drop](bug-verify-during-index-drop.md) | `index verify` reported a difference for an index that was dropped meanwhile |
| [unreproduced-memory-and-clock-risks](unreproduced-memory-and-clock-risks.md) | Risks of memory and clocks that were not reproduced |
| [weakened-checks](weakened-checks.md) | Review of changed and loosened tests |
| [all-nodes-damaged](bug-all-nodes-damaged.md) | No remedy when every node had a damaged replica |
| [appends-block-link-of-empty-node](bug-appends-block-link-of-empty-node.md) | Appends blocked the link of a node that had returned empty |
| [begin-after-silent-reconnect](bug-begin-after-silent-reconnect.md) | A repeated `begin()` after a silent reconnect committed a part of a transaction |
| [ci-1-shape-graph-at-memory-limit](bug-ci-1-shape-graph-at-memory-limit.md) | The shape graph's load was at the limit of a request's memory |
| [comparison-skips-replica-that-catches-up](bug-comparison-skips-replica-that-catches-up.md) | The comparison of replicas skipped one that was catching up |
| [copied-directory-controls-original](bug-copied-directory-controls-original.md) | Commands on a copy of a running local cluster's directory acted on the original |
| [drivers-10-values-end-go-and-node-processes](bug-drivers-10-values-end-go-and-node-processes.md) | Some results ended a Go or Node.js process |
| [drivers-11-go-hides-errors](bug-drivers-11-go-hides-errors.md) | The Go driver hides a missing login, and every error of `HasNext()` |
| [drivers-12-python-drops-days](bug-drivers-12-python-drops-days.md) | The Python driver drops the days of a `timedelta` |
| [drivers-13-second-options-strategy](bug-drivers-13-second-options-strategy.md) | A second `OptionsStrategy` discarded the idempotency key |
| [drivers-9-python-reads-previous-response](bug-drivers-9-python-reads-previous-response.md) | Python's searches returned nothing after one timeout or undecodable result |
| [empty-export-file-is-skipped](bug-empty-export-file-is-skipped.md) | `load` skipped a file of an export that was truncated to 0 bytes |
| [failed-widening-beside-plain-index](bug-failed-widening-beside-plain-index.md) | A failed widening lost uniqueness if the file kept a plain index on the old label |
| [front-exits-on-unusable-directory](bug-front-exits-on-unusable-directory.md) | A front server exited if it could not use its data directory |
| [front-stranded-after-disks-return](bug-front-stranded-after-disks-return.md) | A front server never became ready after the disks returned to copies from before a decommission |
| [fuzz-5-exponential-loop-before-write](bug-fuzz-5-exponential-loop-before-write.md) | On the fallback, a loop before a write took exponential time |
| [fuzz-6-order-of-options-and-duplicates](bug-fuzz-6-order-of-options-and-duplicates.md) | The two paths ordered options and equal traversers differently |
| [fuzz-7-label-history-and-null-items](bug-fuzz-7-label-history-and-null-items.md) | On the fallback, `select(all)` lost visits, and two steps failed for valid input |
| [index-node-ready-without-progress](bug-index-node-ready-without-progress.md) | An index node that served no search stayed `ready` |
| [known-B8-request-at-authentication-timeout](bug-known-B8-request-at-authentication-timeout.md) | A request can meet the authentication timeout of its pooled connection |
| [known-C13-failed-commit-in-python](bug-known-C13-failed-commit-in-python.md) | A failed commit raises `KeyError` in Python, and leaks until the connection closes |
| [known-C4-B6-C6-failures-under-starvation](bug-known-C4-B6-C6-failures-under-starvation.md) | Failures on starved processors that stay unexplained |
| [large-row-exhausts-front-heap](bug-large-row-exhausts-front-heap.md) | A large row exhausted a front server's heap, or could not be removed |
| [merged-sacks-doubled](bug-merged-sacks-doubled.md) | Sacks with a merge operator were doubled, or not merged |
| [old-command-misses-damaged-replica](bug-old-command-misses-damaged-replica.md) | `graph verify` of 0.2.0 printed "No differences." for a damaged replica |
| [operator-2-expiry-lease-of-isolated-front-server](bug-operator-2-expiry-lease-of-isolated-front-server.md) | A front server that could not expire anything kept its leases |
| [operator-3-repair-erases-isolated-replica](bug-operator-3-repair-erases-isolated-replica.md) | `index repair` erased a replica that could not rebuild, and then hung |
| [overload-replication-starves-commits](bug-overload-replication-starves-commits.md) | A loop that replication and timestamps saturated committed almost nothing |
| [recheck-cluster-5-front-follows-decommissioned-nodes](bug-recheck-cluster-5-front-follows-decommissioned-nodes.md) | A restarted front server followed decommissioned nodes (fixed in part) |
| [repair-keeps-foreign-replica](bug-repair-keeps-foreign-replica.md) | `graph repair --accept-data-loss` replaced two intact replicas with a foreign one |
| [restarted-replica-wins-election](bug-restarted-replica-wins-election.md) | A restarted replica contested the election of the one that had kept running |
| [restore-1-edges-without-vertex](bug-restore-1-edges-without-vertex.md) | A backup of a damaged graph could never be restored |
| [restore-2-client-writes-unnoticed](bug-restore-2-client-writes-unnoticed.md) | An uninterrupted restore reported success although a client had dropped and added vertices |
| [reverted-schema-change-admits-duplicates](bug-reverted-schema-change-admits-duplicates.md) | Reverting an interrupted schema change admitted duplicates |
| [rounded-id-exemptions](bug-rounded-id-exemptions.md) | The exemptions from the check for rounded ids were wrong in three ways |
| [search-history-reported-as-match](bug-search-history-reported-as-match.md) | A long transaction was told that another had added a result to its search |
| [second-slow-node-keeps-leaderships](bug-second-slow-node-keeps-leaderships.md) | A second slow node kept its leaderships |
| [silent-leader-reported-as-missing-map](bug-silent-leader-reported-as-missing-map.md) | `node decommission` reported a missing cluster map during a brief fault |
| [slow-frames-hide-stalled-leader](bug-slow-frames-hide-stalled-leader.md) | Slow frames of other groups hid a stalled leader |
| [snapshot-edge-upsert-after-window](bug-snapshot-edge-upsert-after-window.md) | A snapshot upsert of an edge is duplicated if storage does not test its equality |
| [stalled-restore-writes-into-live-cluster](bug-stalled-restore-writes-into-live-cluster.md) | A stalled restore wrote into a cluster that was in use by then |
| [status-advises-decommissioned-voters](bug-status-advises-decommissioned-voters.md) | `cluster status` advised listing decommissioned nodes in `--metadata` |
| [status-shows-no-index-replicas](bug-status-shows-no-index-replicas.md) | `cluster status` showed no replicas for index nodes |
| [title-line-read-as-header](bug-title-line-read-as-header.md) | A title line with the name of the id column became the header |
| [transient-failure-marks-replica-damaged](bug-transient-failure-marks-replica-damaged.md) | One failed read marked a replica as damaged |
| [unpaired-surrogate-in-schema](bug-unpaired-surrogate-in-schema.md) | An unpaired surrogate in a schema file created an index on `?` |
| [upgrader-removes-needed-unique-index](bug-upgrader-removes-needed-unique-index.md) | The index upgrade ended a uniqueness that a schema change still needed |
| [verify-skips-replicas-during-schema-change](bug-verify-skips-replicas-during-schema-change.md) | `graph verify` skipped healthy replicas during `schema apply` |
| [widened-search-misses-update](bug-widened-search-misses-update.md) | A write with searches by more than 64 keys missed a phantom |
| [fuzzer-differences](fuzzer-differences.md) | What the query fuzzers still report |
| [ci-2-simple-path-hashes-list](bug-ci-2-simple-path-hashes-list.md) | `simplePath()` hashed an injected list once per path |
| [conditions-before-dedup-quadratic](bug-conditions-before-dedup-quadratic.md) | Conditions before `dedup()` took time for each pair of edges at a hub |
| [fallback-stopped-merging](bug-fallback-stopped-merging.md) | The fallback stopped merging traversers after `select(all)`, sorts and unions |
| [deposed-leader-holds-requests](bug-deposed-leader-holds-requests.md) | A cut-off leader held requests after its successor led |
| [timestamps-serial-after-latency-rise](bug-timestamps-serial-after-latency-rise.md) | Timestamp rounds stayed serial after the links' latency had risen |
| [running-node-expels-restored-nodes](bug-running-node-expels-restored-nodes.md) | A running front server stopped storage nodes whose disks had returned to earlier copies |
| [concurrent-wide-unions-all-time-out](bug-concurrent-wide-unions-all-time-out.md) | Twenty wide unions on the fallback could all time out |
| [dotnet-decimals-and-sets](bug-dotnet-decimals-and-sets.md) | The .NET driver's decimals were stored as other numbers, and its sets were compared whole |
| [dotnet-unreadable-results](bug-dotnet-unreadable-results.md) | A result that the .NET driver cannot read failed other requests |
| [dotnet-write-overtaken-by-rollback](bug-dotnet-write-overtaken-by-rollback.md) | A write of .NET committed although its rollback had succeeded |
| [emit-after-labeled-loop](bug-emit-after-labeled-loop.md) | The executor gave `emit()` after a labeled loop to the next loop |
| [fault-runner-heap](bug-fault-runner-heap.md) | The fault runner ran out of heap in a long round |
| [labeled-null](bug-labeled-null.md) | A labeled null fails on the fallback |
| [resend-across-upgrade](bug-resend-across-upgrade.md) | A resend across the upgrade from 0.2.0 was refused as a different write |
| [starting-node-loses-last-listed-voter](bug-starting-node-loses-last-listed-voter.md) | A starting node never joined after the last node of its `--metadata` list was lost |
| [undecided-search-holds-pending-postings](bug-undecided-search-holds-pending-postings.md) | An undecided search kept resolved writes among an index replica's candidates |
| [word-search-blocks-storage-loop](bug-word-search-blocks-storage-loop.md) | Word searches in a write blocked storage loops for seconds |
| [go-panic-at-close](bug-go-panic-at-close.md) | The Go driver panics when its connection closes (open) |
| [many-searches-block-storage-loop](bug-many-searches-block-storage-loop.md) | Many searches beside a large write blocked storage loops |
| [begin-after-late-abort](bug-begin-after-late-abort.md) | A repeated `begin()` after a late abort committed a part of a transaction |
| [counter-group-keeps-conflicting-requests](bug-counter-group-keeps-conflicting-requests.md) | After a reset of a counter, requests that always conflict starved its increments |
| [first-stored-map-not-flushed](bug-first-stored-map-not-flushed.md) | A storage node without replicas lost its stored map in a power loss |
| [javascript-map-as-endpoint](bug-javascript-map-as-endpoint.md) | A lost JavaScript map attached an edge to an arbitrary vertex |
| [javascript-maps-refused](bug-javascript-maps-refused.md) | Correct maps of JavaScript were refused |
| [largest-shapes-test-under-load](bug-largest-shapes-test-under-load.md) | LargestShapesTest failed on an oversubscribed host |
| [merge-edge-selected-map](bug-merge-edge-selected-map.md) | The executor refuses a selected map as an endpoint of mergeE() (open) |
| [oversized-expelled-nodes-file](bug-oversized-expelled-nodes-file.md) | A front server did not start with an oversized `expelled-nodes` file |
| [probe-counted-partial-messages](bug-probe-counted-partial-messages.md) | A test took a partial message for a response |
| [proxy-status-hides-unknown-outcome](bug-proxy-status-hides-unknown-outcome.md) | A proxy's 500 or 524 hid an unknown outcome |
| [python-bytes-over-graphson](bug-python-bytes-over-graphson.md) | Python's `bytes` over GraphSON were stored as other bytes |
| [refusal-advises-emptying-foreign-directory](bug-refusal-advises-emptying-foreign-directory.md) | Two refusals advised emptying the data directory of another cluster |
| [repair-erases-replica-of-another-front](bug-repair-erases-replica-of-another-front.md) | `index repair` erased the only replica that another front server reached |
| [resend-refused-after-upgrade](bug-resend-refused-after-upgrade.md) | A resend that only 0.2.0 accepts is refused, although it was applied |
| [restore-refusal-names-schema-apply](bug-restore-refusal-names-schema-apply.md) | A refused restore named the remedy of `schema apply` |
| [stale-pre-vote-blocks-waiver](bug-stale-pre-vote-blocks-waiver.md) | `node decommission` never resumed a partition if a voter failed after its pre-vote |
| [merge-match-changed-before-its-turn](bug-merge-match-changed-before-its-turn.md) | The executor and the fallback differ on a match of mergeV() that changes before its turn (open) |
| [drain-closes-unread-requests](bug-drain-closes-unread-requests.md) | A stopping front server closed connections whose request it had not read |
