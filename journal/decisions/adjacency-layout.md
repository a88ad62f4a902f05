# Adjacency layout

## Problem

200 million edges must load in 10 minutes on 32 cores, into at most 200 bytes per edge over three replicas. That leaves
about 20 us and 55 bytes per edge and replica. Outgoing halves arrive clustered by source; incoming halves arrive at
random, with Zipf sellers. Appending, deleting, `mergeE`, `limit(n)` and a time window must cost the same at any degree.

## Options

1. **One key per edge half.** Every write is blind. RocksDB's prefix compression removes the repeated vertex and label.
2. **Packed pages** of up to 2 KiB per vertex and direction, rewritten by read-modify-write once per batch.
3. **Packed outgoing halves only**, since those arrive clustered.

Options 2 and 3 are `PackedPageStore` in commit `0f47cf3` ("Add a graph store benchmark with a prototype of packed
adjacency"), a layer under the real `GraphStore` that supports loading and ascending reads. `GraphStoreBenchmark`, 5 million
edges with their vertices and claims in one replica, one run each, side by side on a shared host (load average 15):

| | Key per edge | Packed | Outgoing packed |
| --- | --- | --- | --- |
| CPU per edge, both halves, compaction included | 11.2 us | 27.9 us | 11.7 us |
| of which the RocksDB write (and read) | 5.7 us | 21.3 us | 6.2 us |
| Disk bytes per edge after the load | 48.3 | 62.1 | 37.5 |
| Cache miss of `out(3 labels).limit(20)` | 35 us | 12 us | 12 us |
| Cache miss of `in(3 labels).limit(20)` | 23 us | 10 us | 12 us |

Packed pages are larger after a load because superseded pages wait for compaction. The incoming keys of the first and
third column are identical, so their difference (23 against 12 us) reflects the other files of the database and noise,
not the layout of those keys.

## Choice

One key per edge on disk, packed in the cache.

- Packing everything misses the load budget: each random incoming half costs a read and a page write.
- I expected packed outgoing halves to load much faster, since they remove 1.7 of the 2.9 keys per edge. They did not:
  with sorted batches, clustered keys are already cheap to insert, and the prototype pays a read per vertex.
- Packed outgoing halves do win on size and on misses. They lost because every live `addE` would become a read and a page
  rewrite on all three replicas (not measured), and because the size target is met without them. They are the first thing
  to revisit for a cluster whose cache holds a small part of the data.

## Details that mattered

- **Names are tokens** of a per-partition dictionary, and the order property is stored only in the key.
- **Sorted lists are descending**, so that the newest edges are the cached ones and need no reverse iterator.
- **One list per Java type of the order value.** One key encoding for all numbers would round large longs, and ties would
  then need an unbounded scan. Merging a few exact lists also lets reads ignore the schema, which made online changes of
  the edge order a local background move with no protocol.
- **A second key finds an ordered edge by its target**, for `mergeE`. It omits the edge's id, so parallel edges with one
  order value share it; a delete checks for a remaining one.
- **The 4-byte hash in front of the vertex id** gives Bloom filters a fixed prefix and keeps key order equal to change log
  bucket order. It costs the locality of sequential ids.

## Degree 10 against degree 1 million

One front server and three storage nodes, scripts over HTTP, one request at a time, median of 101 on an overloaded host
(load average 65), in milliseconds. The hub was loaded without an edge order, which was then added online.

| | Degree 10 | Degree 1 million | The hub before the order was added (one request) |
| --- | --- | --- | --- |
| `limit(5)` | 5.4 | 5.4 | 9.2 |
| Newest 3 | 5.6 | 5.3 | 1,262 |
| Oldest 3 | 4.9 | 5.0 | 1,159 |
| Time window of 10 edges | 5.1 | 4.8 | 1,101 |
| `mergeE` | 5.6 | 6.2 | 7.6 |
| Add an edge, then drop it | 21.4 | 20.7 | 39.6 |
| `count()` (median of 3) | 2.8 | 749 | 601 |

## A failure

The model test passed on its fixed seeds. A longer run failed at seeds 24 and 1012, on ordered reads of several pages.
Gremlin's order of numbers is not transitive: -0.0 is below 0, and both equal a decimal zero. A sorted set under that
comparator misplaces entries, and a page boundary could then lose or repeat one. The engine now orders by a transitive
refinement, and the test compares neighbors instead of comparing with one sorted list.

To check the tests themselves, ten deliberate bugs were tried against the model test. It caught six. The other four need
rare coincidences, such as parallel edges with one order value that are removed out of version order, and each now has a
directed test in `GraphStoreTest` that fails with the bug.
