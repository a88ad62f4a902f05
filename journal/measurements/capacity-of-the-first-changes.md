# The capacity of the first changes after release 0.3.0

How much capacity do request templates, the front server's compiler options and flush interval, and the storage write path gain together, with the front cache off?

The median rose from 42,593 to 49,883 operations/s (+17%), and from 4,642 to 5,629 per core (+21%). The slowest run of the new build exceeded the fastest of the release
by 10%, and by 14% per core. This is the joint gain: the two commits also differ by all other work between them, and no change was measured by itself here.

## Method

Release 0.3.0 (`2bbef676`) and `f0e10818` ran alternately, three times each, on one virtual machine with 32 AMD EPYC cores that ran nothing else. The load generator of `f0e10818`
drove both. All settings were the defaults: 4 front, 6 storage and 4 index nodes, 2 million edges, the standard mix with Zipf keys, no front cache and no pinned cores.
The [search](../decisions/capacity-search.md) has its own entry.

```sh
bin/stratagraph bench capacity --launcher BUILD/bin/stratagraph
```

## Results

These are all runs, in their order. No trial was discarded, and no answer was wrong in any trial or in the 10,000 final checks of each run.
The first table covers the measured trials that were within the limits. They had no failed request, no retry and no use of the fallback.

| Run | Commit | Operations/s | Per core | Server cores | Front; storage; index, us | Traversal p50; p99, ms | Write; search p99, ms | Stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `2bbef676` | 36,531 | 3,810 | 9.59 | 103.8; 141.7; 16.9 | 8.77; 17.54 | 20.9; 19.1 | 0.07 |
| 2 | `f0e10818` | 49,883 | 5,641 | 8.84 | 72.3; 93.5; 11.5 | 8.58; 18.18 | 21.9; 18.9 | 0.01 |
| 3 | `2bbef676` | 42,593 | 4,642 | 9.18 | 88.6; 114.1; 12.8 | 8.77; 18.94 | 22.3; 19.5 | 0.02 |
| 4 | `f0e10818` | 50,119 | 5,629 | 8.90 | 73.8; 92.8; 11.0 | 9.22; 18.94 | 22.5; 19.5 | 0.02 |
| 5 | `2bbef676` | 42,897 | 4,748 | 9.03 | 88.6; 109.5; 12.5 | 8.70; 18.43 | 21.8; 19.5 | 0.02 |
| 6 | `f0e10818` | 47,107 | 5,429 | 8.68 | 75.7; 96.4; 12.1 | 8.13; 17.79 | 21.5; 18.6 | 0.02 |

| Median | `2bbef676` | `f0e10818` | Change |
| --- | --- | --- | --- |
| Operations/s | 42,593 | 49,883 | +17.1% |
| Operations/s per core | 4,642 | 5,629 | +21.3% |
| Front, us per operation | 88.6 | 73.8 | -16.7% |
| Storage, us per operation | 114.1 | 93.5 | -18.1% |
| Index, us per operation | 12.8 | 11.5 | -10.2% |

All 18 measured trials together missed the p99 limit of 20 ms in every run, run 4 only for searches:

| Run | Commit | Operations/s | Per core | Traversal; search; write p99, ms | Seconds of the run |
| --- | --- | --- | --- | --- | --- |
| 1 | `2bbef676` | 37,674 | 3,910 | 20.5; 21.2; 23.4 | 214 |
| 2 | `f0e10818` | 50,996 | 5,650 | 21.0; 21.2; 24.4 | 178 |
| 3 | `2bbef676` | 43,494 | 4,595 | 20.7; 21.4; 24.1 | 188 |
| 4 | `f0e10818` | 50,262 | 5,532 | 19.7; 20.4; 23.3 | 175 |
| 5 | `2bbef676` | 44,288 | 4,704 | 21.5; 21.8; 24.7 | 186 |
| 6 | `f0e10818` | 50,610 | 5,662 | 22.7; 22.4; 25.7 | 184 |

Counts per operation in the trials within the limits, which all had 2.22 read round trips:

| Run | Commit | Key reads | Frames | Messages | Log syncs | Sent bytes | Four-hop answers checked in part (total) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `2bbef676` | 67.2 | 1.452 | 4.515 | 0.056 | 1,481 | 620 |
| 2 | `f0e10818` | 65.7 | 1.078 | 3.834 | 0.031 | 1,424 | 569 |
| 3 | `2bbef676` | 65.5 | 1.239 | 4.109 | 0.042 | 1,444 | 585 |
| 4 | `f0e10818` | 62.7 | 1.047 | 3.739 | 0.031 | 1,408 | 200 |
| 5 | `2bbef676` | 67.4 | 1.229 | 4.092 | 0.041 | 1,450 | 504 |
| 6 | `f0e10818` | 65.5 | 1.165 | 4.025 | 0.035 | 1,424 | 642 |

## What is weak

- Run 1 is 14% below the release's other two runs, which are close to its [earlier figures](capacity-0.3.0.md) of 42,786 to 43,517/s. The cause was not examined.
  The 37% between runs 1 and 2 therefore overstates the gain.
- The new build's runs differ by 6.4%, more than the 3% that the manual expects.
- Over whole runs, the virtual CPUs waited 12.4, 46.3, 1.7, 4.7, 1.7 and 8.5 s for the hypervisor. The longest wait was not in the slowest run.
- Each tier's cost is taken at that build's own capacity, and batches grow with the rate. Part of the lower cost per operation may follow from that alone.
- A trial lasts seconds, and no rate was confirmed with `bench run --duration 300`. Not run: the front cache, the windowed mix, uniform keys, fixed rates and a larger graph.
