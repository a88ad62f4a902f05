# Tuning JanusGraph for the comparison

## Problem

A ratio against a badly configured peer says nothing. The starting configuration already had batched multi-vertex queries,
CQL key grouping, a trie memtable and a vertex-centric index. Most of its CPU went to Cassandra's replica reads.

## What was tried

JanusGraph 1.1.0, 200,000 edges, 20 s after 40 to 45 s of warm-up, on a busy machine (load average 30 to 60 on 32 cores).
CPU is in milliseconds per operation. The servers restart for each row, so their own figure includes compilation.

At 150 operations/s, not pinned:

| Configuration | Cassandra | JanusGraph | Wrong answers | Traversal p50 ms |
| --- | --- | --- | --- | --- |
| Read and write QUORUM | 26.1, and 34.4 when repeated | 8.4, 9.7 | 86, 92 | 87, 58 |
| With `storage.cql.grouping.slice-allowed` | 27.9 | 8.8 | 87 | 73 |
| Read ONE, write ALL | 23.0 | 10.0 | 101 | 18 |
| Both | 30.7 | 9.8 | 85 | 16 |
| Both, and `cache.db-cache` | 15.7 | 9.8 | 513 | 18 |

The first and the repeated run differ by more than most rows do, so this table does not rank them. At 60 operations/s
Cassandra used 72 ms per operation, which suggests that its threads spin while idle. Pinning all six JVMs to six cores, at
180 operations/s, gave a clear order:

| Configuration | Cassandra | JanusGraph | Completed per second |
| --- | --- | --- | --- |
| Read and write QUORUM | 21.7 | 15.1 | 148, overloaded |
| Read ONE, write ALL | 12.9, 10.9 | 17.4, 17.6 | 178 |
| The same with slice grouping | 12.3 | 15.8 | 178 |

## Decision

- Read ONE and write ALL, which about halves Cassandra's CPU. It favors JanusGraph: its writes now stop when one replica
  is down, and ours do not.
- Slice grouping is on. Its gain is within the noise.
- `cache.db-cache` is off, because it gave five times the wrong answers. The roughly 90 without it come with the search
  index, which refreshes once a second.
- The lock wait stays at its default of 100 ms. All runs above used 10 ms, to shorten account creation, and in the pinned
  runs 30 to 40 requests failed each time; in the one that was examined, all were account creations that failed in the
  commit. Waiting costs no CPU, so the default does not lower the figure per core.
- The `paid` index is in both directions, since the workload reads it from both ends.

Not tried: Cassandra's row cache, `commitlog_sync: group`, and ScyllaDB in place of Cassandra.

## The comparison

`bench/peer/compare.sh` at 3afbdc3, on an otherwise idle virtual machine with 32 AMD EPYC cores (family 25) and 125 GiB.
2 million edges, three alternating rounds. JanusGraph reads one replica. It warms up for 115 s and stays up, idle and not
counted, while we run; we get a fresh load in each round. Its steps last 15 s and ours 30 s.

| System | Round | Offered/s | Cores | Per core | p99 ms: write / traversal / search | Failed | Wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| JanusGraph | 1 | 1,000 | 19.86 | 50.4 | 124 / 87 / 9 | 0 | 72 |
| | 1 | 1,125 | 25.07 | 44.9 | 172 / 344 / 53 | 0 | 103 |
| | 1 | 1,265 | 25.38 | 49.8 | 408 / 561 / 324 | 0 | 94 |
| | 1 | 1,423 | 25.17 | **56.5** | 2,753 / 2,851 / 2,720 | 0 | 40 |
| | 2 | 1,264 | 24.75 | 51.1 | 1,286 / 1,417 / 1,237 | 0 | 52 |
| | 2 | 1,422 | 24.95 | **57.0** | 3,703 / 3,785 / 3,654 | 0 | 32 |
| | 3 | 1,264 | 25.10 | 50.4 | 946 / 1,065 / 918 | 0 | 76 |
| | 3 | 1,422 | 24.53 | **58.0** | 5,046 / 5,145 / 4,981 | 0 | 27 |
| Stratagraph | 1 | 35,000 | 9.57 | 3,491 | The timeout, 5 s | 47,290 | 0 |
| | 2 | 35,000 | 8.85 | 3,956 | 25.3 / 25.3 / 24.4 | 0 | 0 |
| | 3 | 35,000 | 8.92 | 3,926 | 17.5 / 16.9 / 16.5 | 0 | 0 |

Only our third run is within the limits. It is 68 times JanusGraph's best step. At any latency, the ratio of the medians
is 69, and our worst against its best is 60.

The bold peaks favor JanusGraph. It is overloaded there, and requests that complete after the interval are counted while
their CPU is not.

### A first attempt that was unfair

At 16c3d20, on another machine of the same kind, the script searched once, after 80 s of warm-up. JanusGraph was still
slow: 900/s had a traversal p99 of 2.7 s (48.2 per core), and 1,012/s had 3.9 s (53.8). The rounds then ran at 900/s,
below its peak, and the ratio came out as 94. Now every round searches. All steps here last 30 s.

| System | Round | Offered/s | Cores | Per core | p99 ms: write / traversal / search | Failed | Wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| JanusGraph | 1 | 900 | 18.78 | 47.9 | 150 / 203 / 24 | 0 | 135 |
| | 2 | 900 | 21.71 | 41.4 | 129 / 131 / 15 | 0 | 147 |
| | 3 | 900 | 21.74 | 41.4 | 125 / 94 / 11 | 0 | 146 |
| Stratagraph | 1 | 35,000 | 9.52 | 3,519 | The timeout, 5 s | 44,670 | 0 |
| | 1 | 30,000 | 8.68 | 3,456 | 20.9 / 20.6 / 18.0 | 0 | 0 |
| | 2 | 35,000 | 8.90 | 3,934 | 16.1 / 15.7 / 15.0 | 0 | 0 |
| | 2 | 45,000 | 10.15 | 4,435 | 22.1 / 22.8 / 20.6 | 0 | 0 |
| | 3 | 35,000 | 9.01 | 3,887 | 17.2 / 17.0 / 15.8 | 0 | 0 |
| | 3 | 45,000 | 10.26 | 4,385 | 84.5 / 90.6 / 74.2 | 0 | 0 |

### Unexplained: our first run on each machine

On all three machines, counting that of [baseline.md](baseline.md), our first run failed 1.8 to 4.5% of the requests of
its first measured step, and none of the six later runs failed any in a measured step. In the two cases where the cause
was recorded, it was "the front server is overloaded: too many requests are in progress". The median traversal took 26
to 27 ms instead of 7, at about the usual CPU. Where it was timed, the first load took 12.4 s and the later ones 5.3.

First touches of a new virtual machine's memory or disk are a guess that fits [tail-latency.md](../decisions/tail-latency.md). It has
not been tested.
