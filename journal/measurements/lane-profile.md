# What is left in a lane's profile

## Question

9,800 operations/s per core need about 35 us per operation on front servers, which take 91 to 102. The [floor](../decisions/id-columns.md) is about 12. Is any one item still worth a change?

## Profile

One profile of 15 s per column by async-profiler, with one lane, the windowed mix and 12 partitions. The host was busy and the lane refused requests during parts of both runs, so these are only shares. Library code counts for its caller.

| Percent of the loops' time | With the cache | Without |
| --- | --- | --- |
| The cache | 22 | |
| Routing and decoding reads | 3 | 10 |
| Ids and codecs | 15 | 19 |
| Operators and binding plans | 13 | 15 |
| The Gremlin port, with refusals | 11 | 16 |
| The RPC transport and Netty | 11 | 11 |
| The kernel | 9 | 9 |
| Transactions and timestamps | 11 | 13 |

The largest single items are interface dispatch (5 to 6%, with at most 0.3% per call site), the cache's probe (3%), the hash of string ids (2 to 3%, a stored format), writes to clients (3%) and the compare-and-set of futures (2%).
No allocation site has over 3.4% of the bytes. **In the default cluster, a front server is about eight times its floor, and the goal is missed.** I expected system calls to be the largest item. They are that only under light load, at 30%.

## Changes

Bytes that a front server allocates per operation in `bin/simulate --costs`. No timing resolves these changes.

| Change | Operation | Before | After |
| --- | --- | --- | --- |
| Candidates of a search are verified by their indexes in a column of ids | `ip_range` | 55,715 | 41,723 |
| A slice of ids shares their array, and encoded ids are read in place | `four_hop` | 42,511 | 37,368 |
| | `two_hop_count` | 18,310 | 16,451 |
| These, and responses that are encoded into an array | The standard mix | 19,495 | 18,119 |
| | The windowed mix | 24,940 | 23,612 |

The two columns also differ by other commits of that day, so the rows attribute a gain by the operations that use the code, not by a revert.

## JVM options

Four front servers with different options served one generator at the same time, each at 2,000 operations/s with the cache. Noise then hits all alike, and the ratios of six intervals agreed within about 4%.
The server with the defaults had run the longest, which favors it. A figure is the CPU time of the lanes per request, relative to the defaults.

| Option | Ratio | Verdict |
| --- | --- | --- |
| The parallel collector | 0.93 to 0.96 | Not adopted. A full collection would stop every lane, and the accounting of query memory was not tested with it |
| The JVM's own limits of inlining and loop optimization | 0.95 to 0.99 | Not adopted. They [double the compile time](../decisions/warm-up.md) of a cold start |
| No compact object headers | 0.97 to 1.02 | No gain |
| Regions of 16 MiB, so that the write barrier exits earlier | 1.04 to 1.12 | No gain, in three intervals |
| Prefetching further ahead of allocations | 1.04 to 1.12 | The same |
| No compressed references, with more type profiling | 1.10 to 1.18 | Worse |

## Four lanes against one

Two front servers of `559acdff`, without the cache, shared five reserved cores and took turns. Three storage nodes with 6 partitions, an index node and the generator had nine other cores. The graph began with 2 million edges.
Each row is `bench run --find-max-rate` of the standard mix, with steps of 3 s, in this order. No answer was wrong.

| Lanes | Highest rate within the limits | Front cores | Front; storage, us per operation | Per core |
| --- | --- | --- | --- | --- |
| 4 | 36,421 | 2.13 | 59; 78 | 7,073 |
| 1 | 25,312 | 0.82 | 32; 77 | 8,605 |
| 1 | 33,222 | 0.85 | 26; 60 | 11,152 |
| 4 | 13,562 | 1.47 | 108; 118 | 4,295 |
| 4 | 45,281 | 2.23 | 49; 57 | 9,065 |
| 1 | 22,148 | 0.78 | 35; 89 | 7,699 |

**The medians differ by a factor of 1.44, and the goal of 3.2 is missed.** The search of the fourth row failed its first step, in which the servers used twice their usual CPU time, and never tried a higher rate.
Four lanes completed 47,250/s with a p99 of 21 to 23 ms and used under half of their five cores at their highest rates within the limits. Whether the first lane or the three storage nodes set that p99 was not examined, so the factor may understate the lanes.

I had expected one lane to end near 13,000/s. It took a third of the CPU time per operation that the default cluster's front servers take, and about what the goal needs. This cluster has half the partitions and peers,
its one lane is nearly saturated, and it has its cores to itself. So the gap is probably in the size of batches and in cold processor caches more than in any method. Those causes were not separated, and should be measured next.

## Written and dropped

| Change | Why |
| --- | --- |
| One scheduler for a lane's client flushes, with an interval from 24 requests in progress instead of 64 | Never timed. Writes to clients are 3 to 5% of a front server, and the interval adds over 1 ms where p99 ends the capacity |
| A separate loop for integer ids in `dedup` | Never timed. It repeats the set's probing, which is 1% of a lane |
