# Release review

A review by a model that wrote none of the code: against the contracts of RocksDB, Netty, the Gremlin Server protocol and
Neptune's CSV format, and against the style rules. Each fixed bug has a test.

Read line by line: `runtime`, `cli`, `front.server`, `front.load`, `front.transaction`, most of `front.plan` and
`front.tinkerpop`, the write-ahead log and its recovery, and the code that flushes or pins a store. Only scanned for
names, dead code and duplicates: the Raft core, the rest of `storage` and `index`, `bench` and `verification`.

## Bugs fixed

| Area | Bug | Fix |
| --- | --- | --- |
| Text | An unpaired surrogate became `?` in UTF-8, after its claim had been derived from UTF-16. Two vertices stored `x?` under a unique index, a search for `x?` found neither, and `index verify` was clean | Refused in values, ids, labels and keys |
| Restore | A refused batch is sent in halves, but a resend took the first generated edge as proof of all. `--resume` could report success with edges missing | The first and the last edge are read; if only one exists, each is |
| Logs | Netty's `NotSslRecordException` holds the received bytes in hex. A command aimed at a node's TLS port left its whole request, with any `Authorization` header, in the log | The message is replaced |
| Users | `user remove` as root replaced the file with one that only root could read, so the server kept the removed user. Nor was the file synced | `DurableFiles` keeps the owner and syncs; it replaces three copies of that logic |
| Sessions | Gremlin Server opens a transaction for each script of a session; ours commits it. The `rollback()` after it reported success | It fails and says why |
| Local cluster | `cluster.json` has absolute paths, so a moved directory started empty, and a copy ran on the original's data | Paths are derived from the directory |
| Loader | Neptune loads any file name below a prefix. We silently skipped subdirectories and names other than `.csv` | All are loaded, or named in a notice |
| Loader | bzip2 was refused. Under a quoted header, `""` could not be stored. An upper-case header silently gave upper-case keys. A workbook was reported as bad UTF-8 | Supported; an option; a notice; named |
| Commands | A missing role was reported as 100 bad rows. A load balancer's 502 ended a load. A value could send escape sequences to the terminal | One error; retried; escaped |
| HTTP | Netty refuses a body over 64 MiB with an empty 413 | It has the error prefix and the limits |
| Formats | Operator commands had no version, though a backup stores their responses as its own format | A version header |

For the rollback, following Gremlin Server was the other option. It was rejected because a snapshot lasts 60 s, so a
console session would break after a minute, and lose its writes when it closed.

## Supernodes

32 query shapes at degree 10 and at degree 1 million, over HTTP, on 2 front, 3 storage and 2 index processes that shared
8 busy cores with other work; medians of 7. All but `count()` and these cost the same at both degrees:

| At degree 1 million | Before | After | Cause |
| --- | --- | --- | --- |
| `inE('paid').where(outV().hasId(v))` | 993 ms | 2.8 ms | On an ordered label only outgoing halves are indexed by neighbor. The front server now reads those |
| `where(inE().count().is(gt(3)))` | 652 ms | 3.7 ms | The fast path lacked TinkerPop's `CountStrategy` |
| `inE().groupCount().by('amount')`, 350 MiB heap | Out of memory | 4.0 s | The cached first page linked to every later one |
| `coalesce(inE().where(outV().as('v')), addE())` | Out of memory | The same | No pushdown for a step label, and a write holds each edge that it reads. Use `mergeE` |

## Checked, and right

- **RocksDB.** There is one column family, so a crash keeps a prefix of the batches. Every checkpoint captures its index
  before it flushes. Iterators check `status()`, their bound slices outlive them, and a snapshot is released only after
  its background reads. Prefix seeks are used only within one prefix.
- **Netty.** Buffers are released or are heap copies. Both ports stop reading when the peer does. Nodes and commands check
  the host name of a certificate.
- **Gremlin Server.** 200, 204, 206, 401, 403 and 407, SASL PLAIN and session close match the source of the server and of the
  Python and Go drivers. Those two drivers were read, not run.
- **Loader.** Of 144 rewritten forms of two files, none was misread but the upper-case header. A `Total` row loads as a
  vertex, which nothing in the format rules out. A load that was killed, and whose second run lost a front server and a
  storage node, ended with the exact edge count and a clean index. So did a killed restore.

## Style

Merged: three retry loops, three prefix-end functions, five version checks, three property comparators, two derivations of
read conditions, and five classes that implemented `AdminOperation`, which is now a record. Removed: five unused members.
About 140 private methods got a noun. The tests without an assertion of their own call a method that asserts or times out;
one that checked too little now asserts both sides of its deadline.

## Second review

Another model that wrote none of it read the parts that the first had only scanned: `raft.core`, `storage.metadata`,
`storage.placement`, `front.server.wire`, `front.search`, the simulator's workloads, and most of `storage.partition` and
`storage.graph` (not the key and edge formats, the cursors or the cache warmer). It found no safety bug in Raft, timestamps,
locks or search plans.

| Area | Bug | Fix |
| --- | --- | --- |
| HTTP | The body became a tree of doubles before its type tags were read, so the `gx:BigDecimal` 12345678901234567890.10 arrived as 1.2345678901234567E+19 | The tree keeps the text of fractions. Parsing all of them as decimals would have lost -0.0 |
| Retries | Expired searches and refused reads shared a counter, so one expiry used up the only retry of a refused read | Two counters |
| Schema | While a unique index was dropped, any scan error counted as "not yet", so `schema apply` polled forever | Only a retryable one does |
| Upserts | A read-ahead tested up to 2,047 hits against each of 256 values, on the event loop | One pass, by a hash key that the index of written values shares |
| Tests | Spurious conflicts passed `index_pause`; one assertion passed on an empty list; nothing tested the drain on SIGTERM | [`ConflictChecker`](independent-check.md); `singleElement`; `ShutdownTest` |

Two costs of `GraphStore.apply` were quadratic within the documented limits, on every replica and again at each replay
(one run each, on a busy host):

| One commit | Before | After | Cause |
| --- | --- | --- | --- |
| Sets 1,000, 2,000 or 4,000 integer properties of an existing vertex | 21, 87 and 350 MiB of history | Under 1 MiB | Each mutation logged the whole row before and after. A vertex's writes are now one change |
| Sets 200 properties of 20,000 characters | 767 MiB | 7 MiB | The same |
| Removes 5,000, 10,000, 20,000 or 50,000 outgoing edges of one vertex, on an ordered label | 0.6, 1.9, 6.3 and 42 s on the loop | 0.11, 0.08, 0.14 and 0.40 s | Each looked for a parallel edge through all unwritten changes of the vertex. After 16 look-ups they are sorted once |

`LargeCommitTest` counts bytes and change log steps. The same search was quadratic in two more places: removing edges while their
order is migrated, and validating many edges of a vertex that has gained many others. Adding edges to a cached vertex, claims and
dropped vertices were linear.

The first version of the merged change made a commit of one property slower: 606 against 443 ns, as medians of five runs on a busy
host. It created a list, a set and a slice per stored field. Without those, five alternating runs gave 300 to 611 ns (median 580)
against 343 to 595 (593), and for two properties 845 against 1,107 ns.

| Area | Bug | Fix |
| --- | --- | --- |
| Decommission | The guard for a partition's last replica counted a learner, so a node that died while it drained could be declared lost, and its partitions never got a leader again | Heartbeats say whether a replica is a voter. Refusing during every move would have stranded a learner that was already promoted |
| Idempotency keys | A watermark, about once a second, expired at most 4,096 | The leader repeats the command until none is left. A higher bound would have stalled the loop, and changed what an existing log entry means |
| Replica removal | A crash after the Raft log was discarded left the state in the store | A node compares its store with its first cluster map |

Merged: two latency samplers, two selections of bindings, and three counts of a majority. The longer repeated passages that remain are
mostly command options and test set-up.

The first version's acceptance checks were repeated: the demo from a fresh clone (no wrong answer), air-routes through the
stock driver and HTTP (3,749 vertices, 57,645 edges, and 98 and 1,044 airports from `AUS`), `ConsistencyTest`,
`DurabilityTest` and `DifferentialTest`.

## Batched reads and `ConflictChecker`

A model that wrote neither read both, and found no wrong answer.

- **Batched reads.** A probed address is used only while it is in the newest three quarters of the ring, and no value changes during
  a batch. Templates depend only on the name dictionary. An answer from a cached head ignores only changes past its last edge. The
  write-ahead log reads only durable entries from a file. `BatchReaderTest` now covers the first three, and fails when any of their
  checks is weakened. The simulated disk copied a frame at once, so it could not have shown a reused buffer; it now fails a caller that
  changes the source, or reads the range, before the sync.
- **`ConflictChecker`** reports no conflict that the protocol allows while storage and front servers are healthy. It is lenient in two
  ways: an append with an unknown outcome explains every later conflict on its items, and two refused transactions within 1 s can
  explain each other's lock conflict. Both are possible executions.

## Third review

Another model that wrote none of it read the changes since the first version, and the key and edge formats, the cursors and the
cache warmer. It found no wrong answer and no loss of data, and one unbounded allocation.

| Area | Bug | Fix |
| --- | --- | --- |
| Ordered edges | An ordered read kept up to 512 whole edges, whatever their size, and sent them in each page's cursor. A property may have 1 MiB, so one read could hold 512 MiB on a storage node, four times the limit of a message | A batch also ends at 1 MiB. `LargeEdgeTest` fails without that |

Refusing only the edges that do not fit would have been wrong: a small edge could then enter the batch behind a dropped one, which
the next batch would skip. So the batch keeps the edge that fills it. Large edges now take more scans of an unsorted list.

- **The resident copy.** The overlay has every write-back since the load began, and the frozen changes cover the running one. A
  rebuild creates a new `IndexPostings`, so it cannot receive an old base. No test let a page of the base see a later write-back;
  `ResidencyRaceTest` does, and fails if the overlay ignores write-backs during the load. The simulator catches a copy that is not
  updated (`skip-resident-update`) with seed 1.
- **Its memory.** A base is on the heap twice while it is concatenated or merged, so copies can briefly take 37% of the heap and not
  18%. That is computed, not measured.
- **Flushing by record count.** Storage trims only behind the flushed position, and its cap of 8 million records per partition is well
  above the million that a replica leaves unflushed. So a restart replays the log and does not rebuild.
- **Request decoding.** Every prefix of a request inside a larger array is refused as malformed. A negative or huge length at any
  offset decodes or fails as `INVALID_REQUEST:`. `WireFormatTest` now checks both. The flush delay of 1 ms is within the 10 ms that a
  draining server waits.
- **Applying a commit.** A repeated key ends a merged run of writes, so the later write still wins. Look-up keys are checked after all
  halves of a run are deleted.

## Open

- **A heavy query delays writes.** With `in().out().count()` looping on a hub of degree 400,000, the p99 of a sequential
  `addE` went from 14, 16 and 11 ms to 40, 46 and 59 ms. The host's load average was over 100 and the cluster had 8 cores, so
  this may be CPU shortage alone. Nothing gives short requests priority, and it has not been measured on idle cores.
- The Gremlin port buffers a body before authentication, and has no idle timeout.
- RocksDB's index and filter blocks are outside the memory budget.
- A log entry of the metadata partition has no version byte. Its command tag has to serve as one.
- `storage.graph.KeyRange` and `protocol.index.KeyRange` overlap. One-word private methods remain in the network, log,
  graph, partition and index packages and in the fault runner.
- A label or key with an unpaired surrogate is refused in a write, but a read still takes it for `?`.
- A vertex with several labels and a `Bool` other than `true` or `false` are bad rows, on purpose; Neptune loads both.
