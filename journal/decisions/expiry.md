# Expiry

## Problem

Nothing removed old payments. Expiry must remove more than the 22,000 edges a second that the benchmark adds at its peak, at no cost to a payment.

## Finding expired edges

| Option | Result |
| --- | --- |
| A key per edge, ordered by time | Not built: one more key on three replicas for every payment, and one more tombstone |
| The oldest time per bucket of keys | Not built: keys are hashed, so in a steady state every bucket is always due |
| A paced scan | 176,000 keys a second took 0.09 cores in all, or 0.5 us per key |

The scan regulates itself: the longer a pass takes, the more of what it reads has expired. At 1% that adds 50 us to each removal.

## Removing them

Front servers commit ordinary transactions, so claims, postings and both halves need no new code. Two things were added.

- A condition on one edge half. The condition on a pair of vertices conflicts with each new payment between them. A range of times conflicts between
  the batches of two partitions at one seller, and with a neighbor it traverses a hub's changes once per edge.
- A mark, kept in a set that is nearly always empty. The plan was a write of the vertex's existence, but that exclusive lock can starve at a busy
  seller. The mark only has to exclude a refresh, which the read lock on the time does; the last transaction removes edges that were still committing.

## Measurements

One busy 32-core host with a load average of 30 to 50; 2 front, 3 storage and 2 index nodes, 9 partitions, 5 million edges, and `bench run` at 20,000/s.

| Version | Removed per second | Storage cores, with and without expiry | Traversal p99 in ms, with and without |
| --- | --- | --- | --- |
| Limit of 16,000 per node | 47,300; 47,500 | 10.2, 4.0; 8.2, 4.3 | 79, 24; 94, 45 |

The first version took 85 to 170 us of storage CPU and 9 us of front CPU per edge, where about 27 us had been estimated. An edge is three keys on
each of three replicas. In a profile, compaction took 42%, the loops 24%, and the search for parallel edges during write-back 18%, with one iterator
per edge. That search now shares one iterator and seeks only across a gap. Its gain was not measured.

Compaction is the next cost to remove. The likely cause, not confirmed, is the rule that compacts any file with a long run of tombstones.

## Pacing

`bench/scripts/daily-jobs.sh` on 16 cores of a shared host: 2 front, 3 storage and 2 index nodes, 20 million edges, and 10,000 operations/s, which add 2,160
edges a second. One run each.

| Limit per node | Removed per second | Traversal p99 in ms, with and without |
| --- | --- | --- |
| 10,000 | 28,500 | 20.0, 11.6 |
| 3,000 plus the added elements, measured from `schema apply` | 8,800 | 27.0, 13.1 |
| The same, with the rule applied before the traffic's warm-up | 11,300 | 10.3, 15.0 |

In the second run, only four of the first seven seconds were slow; after them each second's p99 was 10 to 16 ms. The likely cause is recompilation: a log of a smaller
cluster showed 65 to 81 deoptimizations per node in the 10 s around the schema change. The script now measures the steady state.

A fixed limit of 3,000 would suffice for the benchmark, but a cluster with more writes would fill its disks without any error. So the leader reports
the elements added since the last round, and each permits one more removal. Subtracting them only from the next round is not enough: a round without a
pause sees no additions, so the rate alternates and stays at twice the limit. The unused credit is therefore carried over, up to a bound.

With one replica, 5,000 loaded payments a second and a rule of 60 s, 6.7 million edges passed through in 22 minutes. The graph held 307,000 to 384,000
of them, and the table files peaked at 288, 327 and 314 MiB before their compactions. Both audits were clean.

## Findings of a review

| Finding | Outcome |
| --- | --- |
| Each request for label counts forced a write-back | They now share at most five a second |
| A round encodes each edge again to bound its memory | Kept: all front CPU is 9 us per edge, against about 100 on storage |
| Front servers ask for leases without any rule | Kept: that is how an abandoned `vertex drop` is found. It is 36 calls a second per front server for 180 partitions |
| The graph audit resends a slow read | Kept: a recovery waits for it, so a lost request must not cost 2 minutes. The timeout doubles each time |

## Wrong guesses

The sweeper first ran on the last lane. That lane learns the schema only from requests, so an idle front server took partitions and never saw a
rule. The simulator has one lane and passed; the test on real processes found it. It now runs on the lane that sends heartbeats.
