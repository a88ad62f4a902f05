# Keeping heavy work out of the payments' p99

## The problem

With work classes and memory accounts in place, `bench isolation` still missed its target for five of six kinds of work. These are single
runs of 12 s on 2 front, 3 storage and 2 index nodes, on 16 cores of a shared 32-core host. The peak was 26,250 operations/s, and the rate 14,000.

| Work | p99 of traversals before and during, ms | Cause |
| --- | --- | --- |
| `supernode_read` | 12, 18 | |
| `scans` | 10, 162 | Young collections of up to 76 ms on the front servers |
| `repeats` | 12, 176 | The same, of up to 256 ms |
| `within` | 12, 63 | The lane decoded and compiled 1 MB in 25 ms. Each page then encoded the list in 15 ms, and storage hashed it in 37 ms |
| `edge_deletion` | 13, 305 | A commit of 10,000 edges blocks its partitions' logs, and the lane encodes it in one task |
| `unread_results` | 17, and 8% of all requests failed | 75 queries per lane ran inline until each was demoted, so the lane shed load; collections of up to 404 ms |

The stalls come from a temporary thread that sampled a loop's stack once an iteration had used 4 ms of CPU.

A priority does not help against the collector. A young pause lasts as long as copying the objects that were allocated since the last one and
are still live, about 1 ms per MB here. Ten scans that each hold 6 MB replace all of it between two collections.

## Options

The later runs on that host had a p99 of 18 to 108 ms without any heavy work, with the sampling thread or beside other jobs, so they show directions only.

| Option | Result |
| --- | --- |
| Decode and compile requests over 64 KiB on another thread, and evaluate a long `within()` on the front server | Chosen. Their separate gains were not measured |
| Two background queries at a time, in slices of 100 ms, for an eighth of the lane and with 8 MiB/s of growth | `scans`: 28 ms before, 66 during. Every scan still ran between two collections |
| One at a time, in slices of 1 s, for a twelfth, with 4 MiB/s and `MaxTenuringThreshold=1` | `scans`: 19 and 41; pauses of 20 ms. `repeats`: 27 and 117. `unread_results` still failed requests, in its first second |
| That, for every query above 10,000 work units | Landed and withdrawn. Ordinary queries of 30 ms in a mixed workload had a p99 of 4 to 6 s, against 0.3 s |
| Only queries above a million work units are paced; slices yield to other requests from 2,000 units on | Chosen |
| Delay the response to a large write, so that such commits are rare | Not built. At 300 ms of blocking per batch, 1% of the time would mean a batch every 30 s |

## Result: the target is missed

One run of 30 s each, at 3,875 operations/s on a virtual machine with 8 cores that also runs the generator. That is half of the 7,750 that
`--find-max-rate` found, but its first step failed on a cold cluster, so the true peak is probably higher. No request failed, and there was no election.

| Work | p99 of traversals before and during, ms | p99 of writes | Longest pause on a front server, ms | Isolated |
| --- | --- | --- | --- | --- |
| `supernode_read` | 8, 26 | 10, 29 | | No |
| `scans` | 9, 98 | 12, 102 | 104 | No |
| `repeats` | 8, 281 | 10, 289 | 466 | No |
| `within` | 7, 12 | 10, 15 | | Yes |
| `edge_deletion` | 6, 54 | 9, 59 | | No |
| The same for 200,000 edges with `--deletion-batch 250` | 9, 16 | 12, 21 | | Yes |
| `unread_results` | 8, 475 | 12, 471 | 525 | No |

A scan and an unread result stay below a million work units, so they are not paced, and twenty loops each allocate freely until they reach it.

With the withdrawn pacing of every query above 10,000 units, the same machine and rate gave 13 and 31 ms for `supernode_read`, 15 and 56 for `scans`,
11 and 17 for `repeats`, and 8 and 154 for `unread_results`. None of those was within the limits for all three classes either; `repeats` missed by 1 ms in searches.

Generational Shenandoah on all nodes, at 3,375/s, was no remedy on these 8 cores: 14 and 78 ms for `scans`, 26 and 117 for `repeats`, and 16 and 172
for `unread_results`, in which 129 reads failed. The front servers had degenerated or full collections, and the host stole some time.

Next I would pace by the bytes that all background queries of a lane hold together, and not by each one's work, so that a few moderate
queries run freely and twenty do not. A large commit needs its encoding, validation and first write-back taken out of the path of the log.

## The second round

A lane that ends 1,000 short requests a second, and 100 for each heavy one, is **transactional**. There every background query is paced, so a
mixed workload, whose heavy queries are part of its p99, keeps the old rule.

Single runs of 12 to 15 s on 1 front, 3 storage and 1 index node, on 5 cores of a busy host. Without heavy work, p99 varied from 6 to 89 ms, so the table
shows the front server's collections, as the sum and the longest in ms. The first row is at 3,000 operations/s and includes the time after the traffic; the others are at 2,000.

| Changes, cumulative | `scans` | `repeats` | `unread_results` |
| --- | --- | --- | --- |
| `TCP_NOTSENT_LOWAT` on client sockets | 1,114; 119 | 3,019; 334 | 6,517; 581 |
| Two queues, a read every 2 ms, paced decoding, and a young generation that shrinks, with one copy fewer | 803; 38 | 557; 61 | 496; 33 |
| Half of those rates, and no cache for records that no step needs | 113; 17 | 110; 28 | 178; 15 |

In the last row, p99 of traversals went from 17 to 71 ms for `scans`, and on the warmer cluster from 13 to 24 and from 10 to 23. For `repeats` it went from 15 to 40, and
for `unread_results` from 13 to 35. No request failed. **That still misses the target, and no run on a quiet host was made.**

What failed:

- Pacing alone, from 10,000 work units on, left `unread_results` with 320 MB after 2 s: each query had decoded its first pages by then.
- `supernode_read` raised p99 from 6 to 29 ms with no long pause. One count continues many lists without a task of its query, so reads need their own limit.
- One run on a stalled host failed 5,325 traversals. I infer that the rate of short requests fell below the threshold, which released all 150 queries. The
  state now lasts for 3 s, and the next run failed none.
- `edge_deletion` went from 9 to 272 ms. Compacting the tombstones took about a core per storage node, and the lane spent about 14 ms on each commit in one task.
  Applying up to 16,384 mutations without first waiting for a write-back showed no clear gain, and was not kept. A lower priority for compaction was not
  tried, since a saturated node would starve it. **This case is unchanged.**

The price: beside traffic, `supernode_read` took 3.7 s in place of 0.4, and all `repeats` and `unread_results` were refused. On an idle cluster, only the
collector's options matter. In two alternating rounds, a scan took 0.64 and 0.75 s before and 0.68 and 0.71 s after, and a large `dedup` 2.98 and 3.00 s before and 3.18 and 3.19 s after.

## The pause goal was withdrawn

The young generation that shrinks cost the front servers of [120 machines](../measurements/many-machines.md#five-minutes-on-120-machines) 0.7 cores each, so its size is fixed again. The pauses and
p99 figures of the last two options above were measured with it, and have not been measured without.

A transactional lane now needs 400 short requests per heavy one. With 100, the [wide fraud mix](executor-costs.md) probably counted as one. The new value has not been measured.
