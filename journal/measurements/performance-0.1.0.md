# Performance of release 0.1.0

All figures come from `bench load` and `bench run` ([method](../../docs/benchmark.md)), with three storage replicas, two index
replicas and fsync on. No run had a wrong answer. The limits are a p99 of 20 ms for traversals and searches and 30 ms for
writes, or 50 ms across machines. **On 200 million edges, the goals of 100,000 operations/s on one host and 5,000 per core
within those limits are not met.**

## One host

Virtual machines with 32 AMD EPYC cores and 125 GiB; 4 front, 6 storage and 4 index nodes with default settings unless
stated, and the load generator beside them. The machines share their hosts. The same build differs by a sixth between two of
them, and a host that takes several cores away ruins any run.

### Short runs, on machines with a high CPU weight

| Edges | Lanes | Offered per second | Runs | Per core | p99 of traversals, ms | Within the limits |
| --- | --- | --- | --- | --- | --- | --- |
| 2 million | 1, the default | 46,000 | 3 of 30 s | 5,613, 5,678; 4,169 with stolen time | 25, 17; failures | One of three |
| 2 million | 2 | 60,000 | 3 of 30 s, alternating with the row above | 5,073; 5,419 and 4,671 with stolen time | 23; failures | No |
| 2 million | 2 | 58,000 | 3 of 30 s | 4,800, 4,647, 4,607 | 17, 20, 29 | Two of three |
| 8 million | 1 | 55,000 | 1 of 12 s | 6,420 | 19 | Yes |
| 8 million | 2 | 80,000 | 1 of 12 s | 5,902 | 18 | Yes |
| 8 million | 2 | 100,000 | 1 of 12 s | 6,380 | 35 | No |

`--node-option=--lanes=2` gives each front server a second event loop. Use it above about 50,000 operations/s; below that it
only costs CPU. The runs on 8 million edges are of a slightly earlier build. The smaller graph costs more per operation, because a run's own
writes soon double the keys that a traversal reads. A new cluster refuses 2 to 5% of 25,000 operations/s during its first
20 s, while the JVMs compile.

### 200 million edges, on a slower machine

Two lanes per front server, and one load: the keys per operation rise as the runs' writes accumulate. With one lane, an
earlier and slower build gave 3,069 and 3,192 per core in two 5-minute runs at 30,000/s, with a p99 of 36 and 49 ms.

| Offered per second | Seconds | Keys per operation | Cores stolen | Completed | Per core | p50 and p99 of traversals, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 300 | 52 | 0.1 | All | 2,303 | 8, 38 |
| 30,000 | 300 | 54 | 0.1 | All | 2,365 | 7, 21 |
| 45,000 | 300 | | 14.7 | 10,914 | 1,651 | Timeouts |
| 52,000 | 300 | 49 | 0.1 | All | 3,425 | 13, 72 |
| 60,000 | 20 | 37 | 0.1 | All | 4,260 | 10, 54 |
| 75,000, the peak | 10 | 56 | 0.4 | 74,633 | 4,885 | 86, 254 |
| 140,000 | 10, three times | 59 to 61 | 0.3 or less | 63,412, 70,301, 63,944 | 4,277 to 4,806 | The rest is refused as retryable |

None is within the limits. CPU per operation falls as the rate rises, because more messages share a packet and a sync. The
storage loop that leads the hottest keys saturates first. It waits mostly for main memory and for socket calls.

The second run at 30,000/s, with 141 bytes of disk per edge:

| Operation | p50 ms | p99 ms | p99.9 ms |
| --- | --- | --- | --- |
| `add_payment` | 9.9 | 22 | 38 |
| `link_device` | 11.4 | 25 | 45 |
| `merge_account` | 12.1 | 26 | 47 |
| `flag_card` | 9.2 | 19 | 33 |
| `one_hop` | 6.0 | 16 | 29 |
| `two_hop_count` | 7.8 | 22 | 39 |
| `four_hop` | 9.7 | 28 | 51 |
| `hourly_total`, `newest_payments` | 4.1 | 13 | 21 |
| `by_email` | 5.3 | 13 | 23 |
| `by_phone` | 8.3 | 23 | 41 |
| `ip_range` | 8.8 | 26 | 47 |
| `recent_flags` | 8.0 | 22 | 40 |
| `search_after_flag` | 7.6 | 21 | 36 |

| Tier | Cores | Resident GiB | CPU per operation, us | The same at 52,000/s |
| --- | --- | --- | --- | --- |
| Front | 5.2 | 2.9 | 173 | 121 |
| Storage | 6.6 | 42.4 | 221 | 150 |
| Index | 0.8 | 8.5 | 28 | 21 |

At 8,000/s on an earlier build, the stock driver saw a p99 of 10 ms. With the caches cut to a tenth, a quarter of the
look-ups missed, p99 was 17 ms, and an operation took 1,550 us of CPU.

### Comparisons

Operations per second per core on 2 million edges, in three alternating runs of each system.

| System | Offered per second | Its runs | Ours | Ratio |
| --- | --- | --- | --- | --- |
| The tag `baseline` | 8,000 | 600, 587, 599; two within the limits | 4,480, 4,564, 4,539 with two lanes at 58,000/s; one within the limits | 7.6 between the medians; 7.5 for our worst against its best |
| JanusGraph 1.1.0 on Cassandra, at its peak and any latency | 1,422 | 56.5, 57.0, 58.0 | 3,491, 3,956, 3,926 at 35,000/s, with an earlier and slower build | 68 for our run within the limits; 60 for our worst against its best |

Our first run against JanusGraph refused 4.5% of its requests, and the second had a p99 of 25 ms. JanusGraph reads from one
replica, which favors it. [The benchmark page](../../docs/benchmark.md#comparing-with-janusgraph) has the set-up.

### Loading 200 million edges

| Nodes | Time | Disk bytes per edge | `index verify` |
| --- | --- | --- | --- |
| 4, 6 and 4 on one host | 394 s; 606 s with 5 cores stolen | 233 when the load ends, 161 two minutes later, 135 after compaction | Clean, 54 million postings in 14 to 24 s |
| 40, 60 and 20 machines, `--batch-rows 16000` | 163 s; 308 s in another run, limited by the loader's heap | 217 a few minutes later, with 200 MB of log per node | Not run |

### Contended keys

Three runs of 8 s each on the 200-million-edge cluster.

| Command | p99, ms |
| --- | --- |
| `bench hot-key --rate 5000 --read-rate 1000` | Writes 6.5, 8.5, 6.6; reads 5.5, 11.6, 5.6 |
| `bench counter --rate 1000` | 16.8, 16.8, 17.9 |

[Other query shapes](../../docs/query-shapes.md) have a page of their own.

### Many processes

Empty, 80 front, 120 storage and 40 index processes start in 32 s and then use 2.5 cores and 17.8 GiB. With 200 million
edges, at 3,000 operations/s for 10 minutes:

| Front, storage, index | Failed | p50 and p99 of traversals, ms | Cores | Fault runner |
| --- | --- | --- | --- | --- |
| 80, 120, 40 | 0 | 217, 954 | 22.9 | Passed, 150 s |
| 40, 60, 20, beside the test suite | 0 | 12, 281 | 20.4 | Passed, 100 s |

Load such a cluster with `--batch-rows 20000`. The 240 processes took about 14 minutes, with
`STRATAGRAPH_NODE_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` for the load alone; the 120 took 9.

## Separate machines

Virtual machines with 4 AMD EPYC cores and 16 GiB, one node each, whose speed varies; their hosts take up to a quarter of
their time. Their network is a software tunnel with a round trip of 3 ms that takes about one more core per machine, which
the figures per core leave out. Nodes run with `--lanes 1` and `--max-flush-delay-us` 1000, or 3000 on 120 machines. Each
row is one run, after a warm-up at a lower rate.

| Machines: front, storage, index | Edges | Offered per second | Seconds | Completed | Per core | p50 and p99 of traversals, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 12: 4, 6, 2 | 20 million | 5,000 | 15 | All | 1,094 | 20, 39 |
| | | 30,000 | 20 | All | 4,083 | 32, 70 |
| | | 55,000 | 20 | All | 6,055 | 60, 178 |
| | | 65,000 | 20 | 58,129 | 5,400 | 102, failures |
| 30: 10, 15, 5 | 50 million | 5,000 | 12 | All | 477 | 21, 53 |
| | | 125,000 | 20 | All | 5,293 | 59, 153 |
| | | 150,000 | 20 | 140,323 | 5,370 | 98, failures |
| 120: 40, 60, 20, storage with `--io-threads 1` | 200 million | 110,000 | 350 | 87,181 | 1,634 | 96, failures |
| | | 250,000 | 12 | 90,157 | 1,476 | Failures |
| The same with an older build, before `c2030d6`, and no I/O threads | | 200,000 | 300 | All | 2,700 | 98, 209 |
| | | 280,000 | 20 | 255,357 | 3,072 | 197, failures |

**The goal of 590,000/s with a p99 of 50 ms on 120 machines is not met.** On 12 and 30 machines the front servers' lanes
saturate first, with the busiest storage loops close behind. On 120, the current code held no rate that was tried: at
110,000/s it refused a fifth of the requests, in episodes of several seconds, with a p99 of about 170 ms in between. The
storage node that leads the hottest keys falls behind. Whether the I/O threads, the machines or a change of the code explain
the difference from the older run is not known.

| Fault | 30 machines, 75,000/s | 120 machines, the last 80 s of the run at 110,000/s |
| --- | --- | --- |
| A front server is killed | 251 writes in flight have an unknown outcome; p99 is unchanged | Not measurable: an episode had begun |
| An index node is paused for 30 s | No effect | No refusal for 22 s, until the next episode |
| A storage node is killed | **Refusals for 4 s**, and 1,334 more 13 s later, while the new leader's cache is cold | **Refusals for 4 s** |

The [history checker](../../docs/guarantees.md) observed both runs and found no violation.

## Sizing for 2 billion vertices and 15 billion edges

**This is an extrapolation**, linear from 200 million edges, for 60 storage and 20 index nodes.

| Resource | Measured | Total | Per node |
| --- | --- | --- | --- |
| Storage disk, three replicas | 134 bytes per edge | 2.0 TB | 34 GB |
| The same at the end of a bulk load | 229 bytes per edge | 3.4 TB | 57 GB |
| Index disk, two replicas | 4.2 bytes per edge | 63 GB | 3.2 GB |
| Read cache that holds the leaders' data | 50 bytes per edge | 750 GB | 12.5 GB, which takes a machine of 64 GiB |
| CPU for 590,000 operations/s | 5,300 per core on 30 machines, at most 3,100 on 120 | 110 to 190 cores, and the network's | |
| Bulk load | 0.65 to 1.2 million edges/s on 120 machines, from one loader | 3.4 to 6.4 hours | |

Cores alone do not reach 590,000/s: with keys as skewed as the benchmark's, the hottest partition limits the cluster. No
run on these machines has completed more than 255,000/s.
