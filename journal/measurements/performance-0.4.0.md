# The capacity and latency of release 0.4.0

## Method

`bench capacity` on virtual machines with 32 cores and 128 GiB that ran nothing else: 4 front, 6 storage and 4 index nodes, default settings, and the generator of 0.4.0 for both releases.
Each section ran on a fresh machine of the same type, and the machines differ by several percent. No answer was wrong. The reported trials had at most 0.2% of their time stolen, unless a section says otherwise.

## The standard mix

Three alternating runs of `cfdcc125`, which has replicated filters and the shedding of old reads, with at most 0.27% stolen and no discarded trial. Later commits fix retries and the behavior in overload.

| Version | Operations/s | Per core | Front; storage; index in the first run, us | Traversal p50, ms | Key reads; round trips |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 42,602; 47,576; 46,114 | 4,705; 5,150; 4,954 | 87; 113; 13 | 8.3; 8.5; 8.8 | 66; 2.22 |
| `cfdcc125` | 112,042; 103,316; 113,922 | 5,937; 5,486; 5,919 | 83; 76; 9 | 7.4; 7.3; 7.6 | 17; 1.66 |

The filters' own gain is from three alternating runs on another machine, with at most 0.45% stolen:

| Version | Operations/s | Per core | Front; storage; index in the last run, us | Discarded trials |
| --- | --- | --- | --- | --- |
| `c55f303c`, without | 68,414; 74,275; 75,201 | 3,955; 4,125; 4,159 | 113; 114; 13 | 2; 0; 0 |
| `eac65e6e`, with | 83,699; 93,914; 84,589 | 4,660; 4,972; 4,624 | 106; 97; 13 | 1; 0; 0 |

No change between `eac65e6e` and `cfdcc125` is known to give 32%, and 0.3.0 did not run on that machine, so the difference is probably the machine's. This version keeps 19 cores busy and 0.3.0 nine, so their ratio may depend on the machine too.

After the first series, a fresh cluster of `cfdcc125` got 68,000 operations/s, with 0.07% stolen. That rate was chosen as 80% of the other machine's capacity, and is 61% of this one's.

| Interval | Failed | p99 of writes; traversals; searches, ms | Server cores |
| --- | --- | --- | --- |
| The first 40 s, directly after the load | **54,427** | 590; 5,014; 3,408 | 18.0 |
| The next 300 s, within the limits | 0 | 17; 13; 12 | 15.8 |
| 40 s more, with the feed and one catch-up | 0 | 37; 28; 23 | 17.1 |

The errors of the first interval were not kept. `bench capacity` starts at 20,000/s, so it does not show them.

### Earlier builds

The manual's p50 at 45,000/s, and a first series with 86,220/s, are those of `3a6c62e8` and `7e15d98b` in [capacity-with-threads-and-the-cache](capacity-with-threads-and-the-cache.md). The lanes are in [lane-profile](lane-profile.md).
Their repetition with `7180c9e1`, which has all of the release's speed changes, met a disturbed machine. Each search discarded 7 to 15 measured trials for over 2% of stolen time, and the rest had up to 1.3% on average.

| Version | Operations/s | Per core | Discarded trials |
| --- | --- | --- | --- |
| 0.3.0 | 26,071; 27,665; 27,411 | 3,193; 3,004; 3,035 | 8; 7; 9 |
| `7180c9e1` | 33,860; 37,318; no result | 2,588; 2,720 | 11; 10; 15 |

These are not capacities: the searches of `7180c9e1` spent their trials on repetitions and ended while still rising, and the last passed 60,000, 65,000 and 71,000/s once nothing was stolen.
They do suggest that this version suffers more from a contended host: its runs waited 590 to 1,460 s for processors, and those of 0.3.0 260 to 530.

Five minutes at 65,000/s on that machine lost 10.2% of the time. None of 19.5 million requests failed, 40,876 were retried, and an operation read 85 keys, at 3,808 operations/s per core. It was outside the limits:

| Class | p50, ms | p99 | p99.9 |
| --- | --- | --- | --- |
| Writes | 27 | 64 | 88 |
| Traversals | 28 | 106 | 158 |
| Searches | 20 | 65 | 95 |

One last pair on a fresh machine gave `37711775` 69,837/s and 4,172 per core, and 0.3.0 46,144 and 4,974. The first nine trials of the former were disturbed, which shortened its approach;
it ended at 80,000 to 84,000/s. Three quiet searches of `08ceaf2e`, the same code, later found 73,300 to 75,300.

On other machines, one search of `af0c920a`, with the last storage changes, found 89,190/s and 4,950 per core after discarding 3 trials. One pair with `--rates 1000` gave traversals a p50 and p99 of 1.42 and 5.9 ms
on `2df10165`, against 1.35 and 5.7 on 0.3.0. A third of the data cached was not measured.

## String ids and time windows, and uniform keys

`f2477a47` on 2 million edges with `--trials 10`, in alternating runs.

| Case | Version | Operations/s | Per core | Front; storage; index in the median run, us |
| --- | --- | --- | --- | --- |
| `--mix windowed` | 0.3.0 | 30,403; 30,385; 31,186 | 3,326; 3,235; 3,323 | 112; 172; 17 |
| | 0.4.0 | 60,192; 59,669; 55,378 | 3,298; 3,269; 3,089 | 129; 164; 13 |
| `--start-keys uniform`, one run | 0.3.0 | 54,785 | 6,320 | 66; 82; 10 |
| | 0.4.0 | 94,424 | 5,555 | 91; 79; 10 |

The windowed mix reaches 1.96 times the capacity, against a goal of 2. Its trials outside the limits are worse than those of the standard mix: single ones near 60,000/s had a p99 of 124 and 201 ms.
With uniform keys the capacity is 1.7 times as high, and an operation takes 14% more CPU.

## 200 million edges, and the front cache

One search each with `--trials 14`, from copies of one loaded cluster, after 4.8 million operations of warm-up. `4ac528ef` ran on one machine and 0.3.0 on another.

| Version | Operations/s | Per core | Front; storage; index, us | Traversal p50, ms | Key reads on storage | Round trips | Hits at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 48,747 | 4,756 | 78; 97; 35 | 8.6 | 39.7 | 2.22 | |
| Defaults | 76,509 | 3,768 | 107; 120; 39 | 8.3 | 39.7 | 1.99 | |
| `--front-cache-percent=25` | 71,945 | 3,655 | 130; 111; 32 | 7.4 | 9.7 | 1.40 | 78%, rising, in 204 MB per front server |
| `--front-cache-percent=5` | 66,045 | 3,598 | 134; 112; 32 | 7.6 | 11.4 | 1.51 | 73%, full at 64 MB |

- The defaults reach 1.57 times the capacity of 0.3.0, against a goal of 1.8. The search was unsteady: trials passed at up to 92,000/s, and later failed at 75,000.
- **The cache does not win here, so it stays off.** It removes three quarters of the key reads, but storage saves only 8 us and the front server spends 23 more. Storage still gets about as many messages,
  since most traversals miss some key. On [2 million edges](capacity-with-threads-and-the-cache.md), with over 99% hits, it gave 1.35 times the capacity.
- The run does not show a warm cache: after three and a half minutes, the hit ratio was still rising. It also precedes the cheaper fills of [front-cache-loop](front-cache-loop.md).
- The 5% row stands for 15 billion edges, for which a model gives 83% hits. It has more misses than that.
- The load took 557 s with 8,589 resent batches and two stalls, against 479 s and 2,342 for 0.3.0. The cause was not examined.

A later pair with `805a8dce` had 120 s of warm-up at 45,000/s, after a load of 490 s with 3,347 resent batches. With `--replicated-filters=false` it found 82,173/s and 4,330 per core, at 104; 109; 19 us and a p50 of 8.3 ms.
**The search with the filters has no result:** its trials lost 11 to 24% of their time to the hypervisor, and all 14 measured ones were discarded. Fourteen requests of its warm-up failed. So the default is not measured at this size.

## Query shapes and features

These ran on 7 reserved cores of a busy host, where single figures vary by 30% or more. A run on an idle machine was lost to its timeout of 300 s, within which `bench features` ended for 0.3.0 but not for 0.4.0.
**The goal that no case is over 20% slower than on 0.3.0 is missed.** [Later changes](../decisions/shapes-and-features-against-0.3.0.md) narrowed the gap.

| `bench features`, size 10,000 | 0.3.0, two runs, ms | `f2477a47`, one run, ms |
| --- | --- | --- |
| Reads in one `g.tx()` | 9,946; 10,672 | 43,065 |
| Index searches and writes in one `g.tx()` | 6,587; 7,269 | 32,971 |
| Text search by words | 89; 82 | 484 |
| Text search by prefix | 68; 60 | 697 |
| Read a list property | 3.2; 3.5 | 7.9 |
| Append to a list property | 38; 29 | 45 |
| Add to a set property | 32; 35 | 56 |
| Filter by meta-property | 8.3; 8.0 | 12.9 |
| Upsert by a unique value | 881; 819 | 254 |

Two more alternating pairs with `7180c9e1` ran on overloaded shared cores. They confirm the transaction's reads (38,204 and 37,725 ms against 10,854 and 10,966), whose cost per read doubles from 1,000 to 10,000
reads, and 1.2 to 2.4 times for list and meta-properties. The text searches' factors of 6 and 12 did not repeat: they were 0.7 to 1.3. The two rows of `g.tx()` are from before [their fixes](../bugs/transaction/slow-requests-in-interactive-transactions.md).

In `bench shapes`, the best of two runs of `4ac528ef` against the best of three of 0.3.0, `subgraph` is 1.3 to 1.5 times slower on all four interfaces, and `triangles` 1.3 to 1.7 times on three. Ten other shapes
are over 20% slower on one or two interfaces, which these runs cannot tell from noise. Breadth-first search, `union`, the vertex scan, `mergeE` and `mergeV` by id or unique value take 0.3 to 0.7 of their time.
