# Figures of releases 0.1.0 to 0.3.0

These sections stood in the manual of release 0.3.0. "This release" in them means 0.2.0 unless they name another.

## Performance

All figures come from `bench load` and `bench run` ([method](../../docs/benchmark.md)), with three storage replicas, two index
replicas and fsync on. No run had a wrong answer. The limits are a p99 of 20 ms for traversals and searches and 30 ms for
writes, or 50 ms across machines. **The goals of 7,000 operations/s per core and of 590,000/s on 120 machines are not met, and
version 0.2.0 uses more CPU on this workload than release 0.1.0.** The figures are from development builds of 0.2.0 unless a section names another version.

### Version 0.3.0 against 0.2.0

On the [host and cluster below](../../docs/performance.md), `bench/scripts/fresh-run.sh CHECKOUT NEW_DIRECTORY 45000:30:30` offers 45,000 operations/s for 30 s, after 30 s of
warm-up. A cell has the median and the worst of three alternating runs, of release 0.2.0 and a development build of 0.3.0 (`c21fc5b5`).
Up to 0.44 cores were stolen, and no request failed.

| Version | Operations/s per core | p99 of traversals, ms | Runs within the limits |
| --- | --- | --- | --- |
| 0.3.0 | 4,722; 4,622 | 21.1; 21.6 | 1 |
| 0.2.0 | 4,720; 4,717 | 19.2; 21.0 | 2 |

The CPU per operation is the same within the spread, and the median p99 is 2 ms higher, which is above the limit.

An earlier build of 0.3.0 ran in [two other series](performance-0.3.0.md). In one of them the host was busy, with up to 3.8 stolen cores: no run was within the limits,
one of the three runs of 0.3.0 failed 3.2% of its requests, and one of 0.2.0 failed 0.02%. The other sections were not repeated for 0.3.0.

### One host

A virtual machine with 32 AMD EPYC cores runs 4 front, 6 storage and 4 index nodes with default settings, and each version's own load generator, on 2 million
edges. A cell has the median and the worst of three alternating runs, which last 30 s at 45,000 and 60,000/s, and 8 to 10 s otherwise. Under 0.1 cores were stolen.

| Offered per second | Version | Operations/s per core | p50 of traversals, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 1,000 | 0.2.0 | 430; 414 | 1.8; 1.9 | 6.1; 6.6 |
| | 0.1.0 | 490; 445 | 1.4; 1.6 | 5.7; 6.6 |
| 18,000 | 0.2.0 | 2,473; 2,373 | 5.4; 5.6 | 10.9; 11.5 |
| | 0.1.0 | 2,987; 2,940 | 5.0; 5.1 | 10.7; 10.8 |
| 45,000 | 0.2.0 | 4,770; 4,552 | 8.5; 10.4 | 20; 25 |
| | 0.1.0 | 5,118; 5,067 | 9.3; 9.4 | 21; 27 |
| 60,000 | 0.2.0 | 5,443; 5,381 | 23; 45 | 1,073; 1.2% failed |
| | 0.1.0 | 6,167; 6,033 | 13; 16 | 67; 79 |
| 75,000 | 0.2.0 | 6,204; 6,128 | 97; 128 | Failures |
| | 0.1.0 | 7,197; 7,004 | 28; 30 | 103; 123 |

**Version 0.2.0 completes at most 68,000 operations/s there, and 0.1.0 all of 75,000.** At 60,000/s, requests failed in each of its runs.

A local node has one loop, which saturates. With `--node-option=--lanes=2 --node-option=--storage-loops=2`, the cluster completes 93,000 to 100,000 operations/s, but only
2,800 per core at 45,000/s.

### Separate machines

Each node has a virtual machine with 4 cores and 16 GiB, in three zones, with default settings ([scripts](../../docs/benchmark.md)). The
machines' speed varies by a factor of two, and their network is a software tunnel whose CPU time the figures leave out. No machine was replaced.
Each row is one run, and a request fails if three retries do.

| Front, storage and index nodes; edges | Offered per second | Seconds | Completed | Per core | p50 and p99 of traversals, ms |
| --- | --- | --- | --- | --- | --- |
| 10, 15, 5; 30 million | 147,500 | 15 | All | 4,216 | 69, 184 |
| | 185,000 | 12 | 184,787 | 5,009 | 88, 942 |
| | 280,000 | 18 | 222,463, with no election | 5,087 | Failures |
| 40, 60, 20; 200 million | 300,000, from a cold start | 20 | 297,949 | 2,276 | 147; failures in the first 8 s |
| | 590,000 | 300 | 396,505 | 2,382 | Failures |

The 120 machines lost a median of 0.6 cores each to their hosts, and their load generators were saturated. That build also had a collector option, since removed, under which
each front server spent 0.7 cores on garbage collection. Loading took 132 s.

| Fault on the 30 machines | Offered per second | Failed requests | p99 of traversals, which was 150 to 190 ms |
| --- | --- | --- | --- |
| A storage node is killed | 120,000 | None | Up to 1,040 ms for 3 s |
| It restarts and leads again | 120,000 | None | Up to 1,262 ms for 8 s |
| A storage node's packets are delayed by 60 ms | 110,000 | None | Up to 272 ms for 7 s |
| The metadata leader is killed | 100,000 | None | Up to 1,073 ms for 4 s |
| Then a front server | 100,000 | The 310 writes in progress on it | Unchanged |

### Fraud queries against Neo4j

[`bench/fraud-queries`](../../bench/fraud-queries/README.md) has the queries of the LDBC Financial Benchmark's specification, with its own data and runner.
**Its figures are not a FinBench result.** One front server, three storage replicas and one index node share 14,000 MiB; Neo4j Community has one copy, an
8 GiB heap and a 4 GiB page cache. The graph has 5.6 million edges. Each row is the median and the worst of three alternating runs of `run.py mix --seconds 8`,
on 8 cores of a busy host, which also ran the clients. **Two of the three goals are not met.**

| Mix | Operations/s per core, divided by Neo4j's | Goal |
| --- | --- | --- |
| Narrow, 32 clients | 1.36; worst 0.88 | 1.2 |
| Narrow, 128 clients | 1.96; worst 1.94 | 2 |
| Wide, 32 clients | 0.74; worst 0.74 | 2 |

| Latency | Median | Goal |
| --- | --- | --- |
| p99 of simple reads at 500 operations/s of the wide mix | 4.1 ms; worst 5.2 | 10 ms |
| p99 of wide CR3, the shortest path | 7.9 ms | 25 ms |
| Slowest hub case | 0.54 s | 1 s |

With 16 clients, 56 of the 63 pairs of a query and a case set took at most 1.5 times Neo4j's CPU (one pass of `run.py queries`). The others are CR3 and CR8 at hubs, with
2.0 and 1.6, and read-write queries, with up to 3.8. With one client, small reads typically take twice Neo4j's CPU, because no frame or sync is shared.

### Measured only on release 0.1.0

| Case | Figure |
| --- | --- |
| 200 million edges on one 32-core host | A peak of 75,000 operations/s, or 4,900 per core |
| Loading them there | 394 s |
| 40 front, 60 storage and 20 index machines of 4 cores, with a hand-set flush delay | 220,000 operations/s for 14 s, with a p99 of 243 ms |
| Per core against JanusGraph 1.1.0 on Cassandra ([set-up](../../docs/benchmark.md)) | 60 to 68 times |

[Other query shapes](../../docs/query-shapes.md) have a page of their own. Load a cluster of over 100 nodes with `--batch-rows 16000`.

### Less memory than data

One run of [`bench cache-ratio`](../../docs/benchmark.md) on 10 cores of a shared 32-core host gave a `per_core_ratio` of **0.91, and 0.74
without the page cache**. The peaks are from overloaded intervals. At the equal rate of 10,000/s, the ratios are 0.97 and 0.77.

| Storage nodes have | Misses per operation | Peak completed/s | Peak per core | Per core at 10,000/s | p99 of traversals there, ms |
| --- | --- | --- | --- | --- | --- |
| A cache for all data | 0.05 | 33,477 | 6,397 | 2,640 | 21 |
| A cache for a third | 0.54 | 36,300 | 5,811 | 2,557 | 17 |
| The same, and no page cache | 0.56 | 30,547 | 4,760 | 2,035 | 21 |

With a cache for a quarter, an operation misses 1.5 keys, or 2.1 with uniform start keys. A traversal of 1 million cold vertices then raised the
miss ratio from 4.5% to 4.6%.

### Sizing for 2 billion vertices and 15 billion edges

A **slice** is one node's share of that graph and of 590,000 operations/s, among 60 storage and 20 index nodes of 16 GiB. Each row is one
run of 10 to 20 s on 10 or 16 cores of a shared 32-core host.

### Storage

`bench/scripts/storage-slice.sh` lets one node lead its whole share, 250 million edges, and serve its 9,833 operations/s. It follows no partition, so a real node
applies three times the writes. It was restarted after the load, and used 10 to 12 of its 16 GiB, so expect the rows without the page cache.

| Start keys | Page cache | Misses/s | Disk reads/s | Cores | p99 of traversals, ms |
| --- | --- | --- | --- | --- | --- |
| Zipf | Holds the files | 7,500 | 600 | 2.4 | 13 |
| | Evicted continually | 7,200 | 5,100 | 3.2 | 1.9% failed |
| Uniform | Holds the files | 10,900 | 600 | 2.8 | 15 |
| | Evicted continually | 10,900 | 8,400 | 3.0 | 20 |

During the second row, the node [returned 2 GiB of freed memory](../../docs/storage-engine.md) to the system. Four cores leave no reserve. After the bulk load, compaction took
another 112 s; wait until `stratagraph_store_pending_compaction_bytes` is 0.

The next rows have half the edges, 1,000 MiB of heap, and 1 ms added to each file read, as on a network disk.

| Offered/s | Completed/s | Misses/s | Cores | p99 of traversals, ms |
| --- | --- | --- | --- | --- |
| 500, Zipf | All | 6,600 | 2.1 | 18 |
| 4,500, uniform | All | 57,000 | 7.8 | 48 |
| 15,000 | 8,971 | 96,000 | 9.1 | Refusals |
| 4,500, right afterwards | All | 57,000 | 7.9 | 45 |

### Index

`IndexSliceBenchmark`, among the index module's tests, has the whole share: 240 million postings, 12,000 searches and 15,000 updates a second. It leaves
out the network. These runs shared their cores with other work, and the page cache held the files.

| Searched indexes | Keys | Cores | Disk reads/s | p99 per 10 s, ms |
| --- | --- | --- | --- | --- |
| On the heap, 3.6 GB | Zipf | 0.4 | 0 | 5 |
| | Uniform | 0.3 to 0.4 | 0 | 2 to 48 |
| Being read into it, for 2 minutes after a start | Uniform | 0.9 to 2.8 | 0 | 8 to 168; 0.6% refused |

## Fault runs

### Results

Builds of 0.3.0 ran on a shared host with 32 cores, beside other work, at load averages of 30 to 210. Each row is the latest run. Only that with 240 processes had an idle host.
No run lost a write or gave a wrong answer. [The journal](release-check-0.3.0.md) has the commits and the earlier runs.

| Random faults | Result |
| --- | --- |
| 30 minutes with TLS, 500,000 edges and 1,500 benchmark operations/s | Passes, with 65 faults, 591,000 requests and 4 restored backups. The faults and the host's load failed 12% of the benchmark's requests |
| 15 minutes with 5 replicas, 7 storage nodes and 3 storage loops | Passes, with 25 faults, 230,000 requests and 2 restored backups |
| Two rounds with 240 processes | Pass |

| Scenario | Result |
| --- | --- |
| `reordered_updates`, `front_crashes`, `index_pause`, `index_backlog`, with that benchmark load | Pass. Keys are writable after at most 0.66 s, a refusal takes at most 1.53 s, and the backlog drains in 4.8 s |
| `broken_links`, `slow_nodes` | Pass; p99 is back after at most 2 and 8 s |
| `node_failures`, `node_partitions` | Every key is writable within 1 s. **The p99 limit is missed** in one of the eight cases of each, with an index node. An earlier run of each passed |
| `second_restart` | **Misses its limit,** with 5.2 s at a load average of 150. An earlier run took 0.84 s |
| `slow_rebuild` | Passes; the node is ready after 43 s, and 84 s after the repair of the congested link |
| `operations`, `full_disk`, `empty_majority`, `old_majority`, `dead_majority`, `index_growth`, `rebuild`, `lost_partitions` | Pass. `empty_majority` ran as a part of `bin/test`, and the others without warm-up |
| `corrupt_disk` | Passes, without warm-up; 8 of 10 nodes exit and name the cause, and the others answer correctly |

| Run on version 0.2.0 | Machine | Result |
| --- | --- | --- |
| `--upgrade-from` release 0.1.0, `--tls --duration 900` | 8 virtual cores | Passes, with 59 faults, 247,000 requests and 4 restored backups |
| `empty_majority`, `old_majority`, `dead_majority` | A shared host | Pass, and each backup restores |
| `reordered_updates`, `front_crashes`, `index_pause`, `index_backlog`, without benchmark load | 16 cores | Pass. Keys are writable after at most 0.67 s, and 4.2 million updates drain in 4.1 s |

[Performance](../../docs/performance.md) has faults on 30 machines. The figures below were measured only on release 0.1.0, on AMD EPYC virtual machines that lost up to a quarter of
their time to their hosts. No run lost a write or gave a wrong answer. [The journal](fault-runs-0.1.0.md) has each run.

### Release 0.1.0 on one machine

`bin/fault-run` ran 3 front, 5 storage and 4 index nodes on 8 cores, with 500,000 edges and 2,000 benchmark operations/s.

| Run | Result |
| --- | --- |
| An hour of random faults | All 66 rounds pass, with 356 faults and 1.28 million requests. The closing checks ran only in a separate run of 15 minutes |
| 15 minutes that lose 2 of 5 replicas, on 7 storage nodes | Passes, with 74 faults and 282,000 requests |
| `rebuild` | An empty storage node is ready after 9.2 s, and an empty index node after 3.0 s |
| `reordered_updates`, `front_crashes` | The index is clean. **The 1 s limit is missed** in 2 of 12 crashes on the slower of two machines, where keys are writable after at most 1.19 s |
| `operations` | Adding and balancing 3 nodes takes 51 s, a decommission at most 11 s, and replacing a lost node 54 s |
| `corrupt_disk`, `full_disk` | All 12 nodes exit and name the cause |
| `index_pause` | No search fails and p99 is normal. Without a replica, a refusal takes at most 1.53 s and no write fails |
| `node_failures`, `node_partitions` | Every key is writable after at most 0.88 s. **The p99 limit is missed** in 5 of the 16 cases |
| `index_backlog` | No search fails and p99 is normal. **The 10 s limit is missed**: 4.5 million updates drain in 12.9 s |

### Release 0.1.0 on separate machines

The cluster had 3 front and 5 storage nodes with 4 cores each, 4 index nodes with 2, a round trip of 3 ms and 2 million edges.
`bench run --windows` sent 7,900 operations/s, with a p99 of 48 to 143 ms before a fault, while `bin/fault-run observe` checked the history.

| Fault | Result |
| --- | --- |
| A storage node is killed or paused, also the metadata leader | No request fails, the slowest takes 1.08 s, and p99 is back after 1 s. When a killed metadata leader returns, the slowest takes 2.2 s |
| An index node is killed or paused | No request fails, and the slowest takes 0.14 s |
| A front server is killed | Its 51 writes in flight have an unknown outcome, and p99 is back after 1 s |
| An index node is 4.9 million updates behind | They drain in 11.9 s, and no request fails |
| One storage node loses power | Writes stop for 0.70 s |
| All storage nodes lose power | Writes resume 9 to 11 s after the processes are started |
| Clocks move 2 days in opposite directions | No write stops |

## Backup

### Speed

The benchmark graph of 2 million edges is saved in 2.7 s, as 31 MiB, and restored from 3 storage nodes into 4 in 31 s (one
run of release 0.1.0 on a heavily loaded 32-core host).

## Index catch-up

### Measured recovery

These figures were measured only on release 0.1.0, in three runs of `bench/scripts/index-catch-up.sh NEW_DIRECTORY 3000` on a shared 8-core AMD EPYC virtual machine, with one shard
and 3,000 operations/s. No request fails during any of these.

| Replica | Time until it serves |
| --- | --- |
| Paused for 30 s | 0.15 to 0.17 s |
| 4 million changed values behind, which are 8 million updates | 9.7 to 12.5 s. See also the [run on separate machines](../../docs/guarantees.md) |
| Killed, with 141,000 to 180,000 updates to apply again | 2.5 to 3.3 s from the restart command. At the rate of the row above, a million would add 1.5 s |
| Empty disk, 1.4 million postings | 5.4 to 7.3 s from the restart command |

## Query shapes

### Latency

These figures are for bytecode and integer ids, on 8 cores of a busy 32-core host. One driver alternated between this release and 0.1.0
every 40 ms, after a warm-up; each figure is the median of ten such rounds.

| Shape | Latency, ms | Release 0.1.0, ms |
| --- | --- | --- |
| one vertex | 0.44 | 0.45 |
| one hop | 0.62 | 0.56 |
| not | 3.4 | 3.6 |
| mergeV by unique value | 3.4 | 2.9 |
| two-hop sum | 3.8 | 3.4 |
| match | 17.7 | 16.0 |
| tree | 20.1 | 16.5 |

**22 of the 41 shapes were slower than in release 0.1.0,** 12 of them by over 10%; the largest ratio was 1.48, for `mergeV` by a computed map.
Reachability, triangles and `sample` are over twice as fast. [The journal](../decisions/executor-costs.md) has the causes.

## TLS

TLS for clients and between nodes together costs 7% to 17% of the operations per core at a low rate, where messages are batched little
(release 0.1.0, [three runs](../decisions/flush-delay.md#the-cost-of-tls) of `bench run --rate 5000` on a shared 32-core host).

## Daily jobs

These
figures are from one run of 4 front, 6 storage and 4 index nodes on a 32-core host, with 200 million edges and 20,000 operations/s. Alone, traversals had a p99 of 8 ms.

| Job | Result | p99 of the traffic, at most |
| --- | --- | --- |
| `components` over the three link labels, `--max-degree 100` | 68 s. Without traffic, it found all 9,303 rings | 1.4 times |
| A shortest path of two hops through a hub | A median of 7 ms, and at most 15 ms | 1.8 times |
| `export`, twice, while the host lost 3.7 cores | 217 s and 143 s | **348 ms, and 0.2% of the requests failed** |
| [Expiry](../../docs/expiry.md) | 22,400 edges a second | 1.8 times |
| `index verify`, `graph verify`, without traffic | 13 s, 179 s | |

**Only `components` meets the goal of 1.5 times.** In its calmer seconds, `export` raised the p99 to 14 to 30 ms. An export takes about 26 bytes of disk per edge, and a backup 17.

## Expiry

In one run of
[`daily-jobs.sh`](../../docs/jobs.md), 3 storage nodes removed 11,300 edges a second while the traffic added 2,200, and its p99 did not rise. In the first seconds
after a cluster's first rule is applied, the p99 reached 54 ms.

Compaction frees the disk space later, so disk use rises and falls. With 5,000 payments a second that expired after 60 s, the table files of
one node stayed between 29 and 327 MiB for 22 minutes, without a trend.

## Rolling restart

With 14 nodes on one host and half of the highest rate within the latency limits, no request failed, and p99 rose from 14 to at most 66 ms.

## Contended keys

One vertex takes 5,000 writes a second beside 1,000 reads with a write p99 of 16 to 20 ms, and one counter takes 1,000
increments a second with a p99 of 16 to 39 ms (release 0.1.0, `bench hot-key` and `bench counter`, three runs, 3 front and 4 storage
processes on a busy 32-core host).

## Simulator

On development builds of 0.2.0, 3,000 default seeds and 2,000 with `--lose-majority` pass, and the tests catch every deliberate bug. A run of 100,000 seeds
is [recorded](fault-runs-0.1.0.md#simulator) only for release 0.1.0.
