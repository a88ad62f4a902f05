# The cases of `bench shapes` and `bench features` that were slower than on 0.3.0

## Problem

No case was to be over 20% slower than on 0.3.0. [Separate runs](../measurements/performance-0.4.0.md#query-shapes-and-features) named list properties, meta-properties, `subgraph` and `triangles`.

## Method

Separate runs on a busy host differ by more than 20%. So a cluster of each release ran on the same 7 cores, with 1 front, 3 storage and 2 index processes, and one client sent the suites' queries to them in turn, for 35 to 100 ms each.
A ratio is of the medians over 6 to 40 such turns, of one pair of clusters. A single figure of a transaction with 10,000 requests is one sample. The front servers were profiled in the same way.

## Causes and changes

The shares are of the front server's samples before the change. No change was timed alone.

| Cause | Share | Change |
| --- | --- | --- |
| The fallback built the [string id](vertex-property-ids-are-strings.md) of every property that it touched | 6% of an append | An id is derived at its first use |
| An appended value stores an id of 26 bytes, where 0.3.0 stored at most 9 | Encoding the commit took 9% of an append, against 4% | A list of a vertex that the request creates takes derived ids, as a loaded one does. Other appends still store one |
| Setting an inherited field of TinkerPop threw an exception per subclass | 8% of a short fallback query | The fields are cached |
| The byte after a large record doubled the buffer of its response | 9% of storage, for a list of 10,000 | A buffer that grows keeps 32 spare bytes |
| The size of meta-properties was summed through two iterators | 13% of a read of that list | One `forEach` |
| The check for former ids encoded the key and parsed each id again | 5% of `subgraph` | It reuses the parts |
| The seek between known vertices evaluated the other ends of every row, and then read whole lists | 10% of `triangles` | After a window with many ends, it evaluates them only at a list that exceeds a page |
| A move set every column of its history per row, and an uncached list was hashed three times | About 30% of `cyclic paths`, with the allocation of its paths | One pass per column, and one hash less |

| Case | Before | After all but the last three changes | After all |
| --- | --- | --- | --- |
| Append to a list, 10,000 | 1.29 | 1.04 | 1.32 |
| Add to a set, 10,000 | 1.33 | 1.08 | 1.19 |
| Read a list, 1,000 | 1.54 | 0.90 | at most 1.12 |
| Filter by meta-property, 1,000 | 1.37 | 1.06 | at most 1.12 |
| `cyclic paths` | 1.30 | 1.17 | 1.13 |
| `subgraph` | 1.58 | 1.30 | 1.15 |
| `triangles` | 1.14 | 1.35 | 1.26 |

The first column is from shared cores. The features of the last ran on reserved cores while 240 other processes used the same disk and memory.

## Result

**The goal is missed.** One pass over all 248 cases, with the changes of `95fbfa5f`, gave:

| Suite | Cases | Geometric mean | Above 1.2 |
| --- | --- | --- | --- |
| Shapes | 164 | 0.85 | `triangles` on three interfaces (1.25 to 1.28), `subgraph` on three (1.23 to 1.29), `reachability` with string ids (1.21) |
| Features | 84 | 0.88 | Three writes of 10,000 items (1.27 to 1.53), the transactions of 10 writes (1.42) and of 10,000 searches (1.21), the filter by meta-property of 10 (1.37), and the resend of 10 (41) |

10,000 reads in one `g.tx()` took 1.7 s against 9.9. The resend directly followed the large writes, and took 0.91 to 1.02 of the time in three other passes; its cause was not found.
Neither command itself ran on an idle machine; `bench/scripts/shapes-and-features.sh` does that.

## What remains

- **`triangles`** reads 3,397 keys against 2,686. Its first windows have few other ends, so they seek each pair, past the cache of lists. Reading whole lists there would cost a page per row at hubs, which the seek exists to avoid. That was not built.
- **`subgraph`** copies the id of each property into a TinkerGraph. Building the strings takes about 7% of its samples, and the graph's hash table then hashes them.

## Wrong guesses

- The nodes' [reduced inlining](storage-cpu.md) looked like the cause, since constructors appeared as frames of their own. A third cluster with the JVM's defaults took 0.95 to 1.06 of the time on five shapes.
- Making the seek's sets of ends lazy was expected to fix `triangles`, and showed no gain.
