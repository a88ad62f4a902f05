# The lean request path

## Question

A front server spends 55 to 65 us on an operation at its peak. The floor is 6 to 9 us for a traversal and 25 for a write, or about 12 for the mix. Where is the rest, and what does each change save?

## Method

Profiles are async-profiler's CPU samples of one lane for 18 s, with 3 storage and 2 index nodes and 500,000 edges: the standard and the windowed mix at 9,000 operations/s on 12 partitions, and the standard mix at 6,000
on 120. There is **one profile per cell, on a host with 10 to 30 of 32 cores busy**, so only shares are given, and a difference below one point means little. Allocated bytes are those of `bin/simulate --costs`, with one commit reverted at a time.

## The profile before, against the floor

| Work | Share of the lane | Floor |
| --- | --- | --- |
| System calls: 13% to write to clients, 12% to write to nodes, 7% to poll and read | 32% | One call per frame. Half of a write is the wake-up of its receiver |
| Decoding and compiling | 10% | One comparison of the bytes |
| Operators, with the reads that they start and the encoding of results | 29% | 3 to 5 us on packed arrays |
| Decoding the results of reads | 3.5% | |
| Planning and sending commits | 4% | |
| Calls, responses, timestamps and the completion of futures | The rest | |

The profile is flat. Outside the kernel, no method has over 3% by itself. Interface dispatch is 5.3% over more than 30 call sites, of which the largest has 0.2%, and the compare-and-set of futures is 2%.
With 120 partitions, queueing parts, sending calls and sorting their responses take about a third of the lane.

## Each change

Shares are of the lane's time outside system calls, for the standard mix; the windowed mix; 120 partitions. The last two "before" profiles already had the first version of templates.

| Change | Share before | Share after | Allocated bytes per operation, standard; windowed |
| --- | --- | --- | --- |
| [Request templates](../decisions/request-templates.md), `712e70f9` | 14.5 | 3.5; 5.7; 2.9 | -3,751; -5,224 |
| Deferred responses in a queue instead of a linked hash set, `be626ae2` | 0.6; 0.5; 2.7 | 0.1; 0.1; 0.6 | Not in the simulator |
| A direct-mapped table of read templates, `0cf98925` | 2.9; 4.4; 2.1 | 1.8; 3.6; 1.4 | +13; +96, since concurrent windows replace each other |
| Fewer futures at the end of a read, `81393a88` | | No visible change | -267; -267 |
| `count()` and `id()` on whole batches, `bacaf24c` | | No visible change | -156; -139. For `four_hop`, -2,378; -2,185 |
| A flush interval of 1 ms per 64 requests in progress, `5e02f4f8` | 1.06; 1.34; 1.40 times the writes to nodes | 0.90; 0.71; 0.98 times | |
| **Reverted:** one encoder per lane, which encodes a call when it is sealed, `f465986b` | 4.5; 4.3; 10.2 | 7.9; 8.3; 12.8 | 0; 0 |

The flushes are given relative to the writes to nodes, because all system calls were three times cheaper on the busier host. That change adds up to 3 ms to a response on a lane with over 64 requests in progress, and was not timed alone.

## Timed

All seven commits, the reverted one included, against their parent, on a quiet 32-core host. Three clusters of one lane, 3 storage and 2 index nodes ran side by side on 7 cores each, with 700,000 edges, in three alternating runs of `bench capacity --rates`.
**My timeout of 105 s ended every run before its report and its final checks**, and some before their first measured trial. The table has every measured trial of 2 s that was among the last three lines of a run's output, except for the standard mix at 11,000/s and 96 partitions at 7,000/s, which only the new build reached.

| Cluster | Traversal p99 in ms, before | After | Operations/s per core, before | After |
| --- | --- | --- | --- | --- |
| Standard, 15,000/s | 42.8, 48.1 | 26.2, 19.1 | 3,864, 3,987 | 4,477, 5,039 |
| Windowed, 12,000/s | 46.1 | 22.8, 26.5 | 3,991 | 3,955, 4,358 |
| Windowed, 9,000/s | 19.1 | 18.3, 12.9, 17.3 | 3,388 | 3,283, 3,800, 3,327 |
| 96 partitions, 9,000/s | 27.6 | 27.5, 21.4 | 2,839 | 2,648, 2,657 |

Near a lane's limit, p99 about halved with both mixes. These trials are too few for a figure of capacity, and show no gain with many partitions.

## Wrong guesses, and what was not built

- I expected the encoders of 120 partitions to cause the cache misses of queueing. Encoding later moved the misses to the parts and their keys, and added more.
- I expected futures to matter. Removing seven of a read's stages saved 1% of its allocation and nothing that the profile shows.
- Primitive id columns were not built. Decoding ids, moving them into batches and `dedup` are about 3% of the lane with integer ids. With strings, decoding is 3.3%, and two thirds of that is the FNV hash, which is part of the stored format.

## What is left

The lane is still about four times its floor, and tuning single methods will not close that. With many partitions the cost is per call, so the next step is one call per node and frame, which changes the wire format. With few,
it is the system calls and the reloading of a request's state after each of its round trips, which only fewer round trips remove.

[Columns of ids](../decisions/id-columns.md) has the next changes and a later profile. It also revises the estimate for one call per node.
