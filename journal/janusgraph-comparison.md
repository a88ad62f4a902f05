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
