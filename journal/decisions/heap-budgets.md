# Thirty minutes of expensive requests on 512 MiB

## Problem

In `bench stress`, two storage nodes ran out of memory after 14 and 26 minutes; see [fallback-memory](fallback-memory.md). One dump had 3.9 million
`Change` objects. I traced them by reading the code, and took no further dump of a storage node.

| Holder | Bound before | Now |
| --- | --- | --- |
| Each page of a supernode listed all of its recent changes, and copied them into a tree | 128 threads, each with more than the partition's history | An array of positions, heap-sorted as far as the page reads. Above 16,384 changes, only the background threads do that |
| A queued scan kept the history and the long rows of its time reachable | None | It fails once a history budget's worth has been dropped |
| The cache and history took 55% of the heap, the pools 15%, and unwritten changes and Raft entries 7.5% each | 85%, before any message or row being applied | The cache gets what the others and 192 MiB leave: 115 MiB in place of 282. From 3.75 GiB of heap on, nothing changes |

Building the overlay in windows of a fixed size would need constant memory. It was not built, because a page behind 500,000 deleted edges would then
walk the chain a hundred times.

## A front server failed next

On 3 cores, both front servers ran out of memory within 6 minutes. Their dumps had 400 and 387 MB of queries, held by 235 virtual threads that had never
started and whose requests were long cancelled. A thread dump showed the only carrier in TinkerPop's `reIdSteps`, whose time grows with the cube of a
step's branches; the generator sends unions of up to 5,000. The fallback now refuses more than 500, and a cancelled thread drops its query. Nesting
the branches would keep such queries, but could change the order of their results.

## Results

Seed 1, with seven nodes and the generator on a few cores of a busy host. The changes were not measured separately.

| Cores | Minutes | Finished, refused and disconnected | Longest gap between small writes | Elections | Most heap after a full collection, front and storage | Exit status |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 30 | 2,085; 6,633; 1,053 | 11.4 s | 12 | 336 and 328 MiB | 1, for that gap |
| 4 | 30 | 2,467; 7,271; 1,189 | 5.2 s | 22 | 388 and 401 MiB | 0 |
| 4, with nodes configured for 6 | 12.5 | 1,340; 3,255; 533 | 6.3 s | 0 | 373 and 342 MiB | 0 |

No node exited and no request was unanswered in any of them. The cause of the first run's gap was not found. In the first two, each node had one
loop and no optimizing compiler. In the second, 4,730 of the refusals were timeouts.

## Still not charged

- The 192 MiB are an allowance, and nothing enforces their sum.
- A pinned snapshot copies its whole overlay, and a scan for one neighbor copies the look-up keys of that neighbor's changed edges.
- A weighted `sample(n)`, or one in a group's value, still collects its input on the fallback.
