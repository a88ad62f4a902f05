# Replicated filters without the rest of the cache

## Problem

The [front cache](front-cache.md) gained 35% on a graph that fits it, lost 6% on 200 million edges, and stayed off. Its [replicated filters](replicated-filter.md) were off with it, although they need no hit ratio:
about three quarters of the workload's key reads are rows that fail `has('flagged', true)`. At 115,000 operations/s, testing rows and finding them was about a quarter of a storage node's profile.

## Options

| Option | Verdict |
| --- | --- |
| The whole cache by default | Not chosen. Its fills, merges and cold phase are what lost at 200 million edges |
| Filters, and no rows | Not built. Most two-hop counts have a candidate that passes, so they would keep their fourth round trip |
| **Filters, and only the rows that pass them** | Chosen. `CacheOptions.Scope.FILTERS` changes which misses become fills, and no protocol |
| Aligning a front server's frames, or clocking them by responses | Not built. By calculation, each moves along the same curve of CPU time and latency as the [present pacing](shared-connections.md) |
| A first read beside the timestamp request | Not built. It needs a new protocol |

A front server without a filter follows no stream, so a workload without such tests pays only for one idle loop. Three smaller changes came with this, and none was timed by itself:
a read of several vertices' neighbors requests the sync that a following test needs; an unused filter lasts 30 minutes instead of one, because a pause between two steps had discarded five minutes of scanning;
and the cache's loop has its own memory instead of a share of the lanes'.

## Gain

`bench capacity` on 32 cores and 2 million edges, three alternating searches with at most 0.45% of the time stolen. No answer was wrong.

| | Operations/s | Per core | Front, us | Storage, us | Traversal p50, ms | Keys; read rounds |
| --- | --- | --- | --- | --- | --- | --- |
| `c55f303c` | 68,414; 74,275; 75,201 | 3,955; 4,125; 4,159 | 119; 114; 113 | 120; 116; 114 | 7.6; 8.1; 8.1 | 65; 2.00 |
| With filters | 83,699; 93,914; 84,589 | 4,660; 4,972; 4,624 | 106; 99; 106 | 96; 90; 97 | 6.9; 7.3; 7.1 | 17; 1.66 |

That is 14% more capacity and 13% more per core. I had expected a quarter from the profile, and one run on a busy host showed as much; its loops were saturated, and so made larger batches.
On [30 machines](../measurements/thirty-machines.md#fourth-question) with 50 million edges, the traversals' p99 was 133 to 203 ms with loaded filters, against 246, 901 and a collapse without.

**One host with 200 million edges has no result:** the search with filters lost 11 to 24% of its time to the hypervisor. Without them it found 82,173 a second. [120 machines](../measurements/target-on-120-machines.md#fourth-run) ran that graph with filters, and no run there compared both.

## The limit of 64 partitions

I first made filters the default at any size, on the evidence of 12 and 45 partitions. With 175, the front tier is what saturates, and filters add to it: a front server took 134 us per operation at 590,000 a second, against 112 without them on other machines.
On 30 machines the difference had been 97 to 101 against 92 and 93. Neither large run with filters carried the target, and the one without had. Both had other causes too, so a loss is probable and not shown.

The default is therefore limited to the sizes at which it won. 64 is a guess between 45 and 175. A cluster that grows past it keeps its filters for 30 minutes. `68d4f9ec`, on the branch `filters-at-any-size`, is the build without the limit.

## Costs

- The median write took 8 to 14 ms longer on 30 machines than in the best run without filters.
- With 175 partitions, the cache's loop takes 18% of a core, and testing the filters 7% of the lanes.
- Each front server scans the graph after its start, at about 0.4 vertices per tested one. That took 160 s for 27 million vertices at 10,000 operations/s, during which it also read the untested partitions from storage.
