# Growth

No run had a wrong answer, and `graph verify` and `index verify` were clean after each that ended. [Split pacing](../decisions/split-pacing.md) explains the failures and the changes.

## 3 nodes and 3 partitions grow to 12 nodes

The runs had 14 reserved cores of a host with 32, whose other cores were busy. The first three storage nodes had one core each, the nine added ones shared seven, and the other nodes and the generator four. Nodes had their warm-up, and clients three retries.

```sh
STORAGE_CORES=0,1,2,3-9,3-9,3-9,3-9,3-9,3-9,3-9,3-9,3-9 SERVER_CORES=10-13 CLIENT_CORES=10-13 HEAP_MIB=520 EDGES=1000000 GROWTH_SECONDS=205 TRIAL_SECONDS=0 \
  SHAPE='--front 1 --index 2 --partitions 3 --node-option=--lanes=2' bench/scripts/growth.sh /tmp/growth 18000 grown
```

**The rate.** In one run before replicated filters were a default, the three nodes served 21,000 and 22,500 operations/s within the standard limits, and 42,187 within a p99 of 100 ms. The search for the standard limits itself ended at 14,531,
because its first trial, at 15,000, missed with a cold generator. So 18,000 is about 80% of the capacity, and 43% of the saturation.

Every run on those cores is listed, in the order of the builds. Unless noted, each ended with 24 partitions and 2 leaderships on every node.

| Build | Operations/s | Failed | Slowest write, ms | Frozen, ms | Thousand keys/s |
| --- | --- | --- | --- | --- | --- |
| c55f303c, before the changes | 7,000 | 0 of 910,000 | 1,737 | 76, 328, 34 | 110, 136, 164 |
| c55f303c | 18,000 | **37,434** of 1,800,000, after the first switch | Timeout | 114, 92, 83 | 106, 115, 141 |
| All changes but the wait after a switch | 14,000 | 0 of 2,660,000 | 1,384 | 132, 53, 42 | 81, 74, 80 |
| All changes. The traffic ended during the third copy | 18,000 | 0 of 3,060,000 | 317 | 71, 28 | 89, 104 |
| 2aee3591 | 18,000 | 0 of 3,690,000 | 1,343 | 212, 46, 37 | 61, 95, 98 |
| 2aee3591 | 18,000 | **41,827** of 3,690,000, a minute before the first split | Timeout | 149, 52, 23 | 94, 124, 170 |

In that last failure, the user time on the cores of the old storage nodes rose from 19 to 80% for about 10 s at the same rate, and on those of the other nodes from 30 to 93%. The added nodes were in their warm-up, on other cores, and held no partition.
A test with 240 processes ran on the rest of the host, which is the likely cause but was not isolated. No request failed during the splits of that run.

**Three clean runs on the release's code were not obtained.** Two attempts on 59cbc4fb had no reserved cores, at a load average of 64 to 118, and were stopped. Both failed requests before any node was added: 24,639 in 10 s at 18,000/s,
and 29,255 in 10 s at 7,000/s with `--warm-up=16`. The second went on to fail 575,912 of 1,225,000, most of them while the added nodes warmed up on the same saturated cores, and some as its second copy began. Neither was verified.

**The copy rate** of the eight splits at 18,000/s with all changes has a median of 96,000 keys/s, and is 61,000 at worst. A partition of 125 million edges has 284 million keys, and so takes 49 to 77 minutes, if the rate holds beyond the memory.
On the saturated cores the pacer fell to 22,000 keys/s, which would be 3.6 hours.

## 3 nodes grown to 9, against 9, on an idle machine

`51bcad5c` on 32 cores, with at most 0.1% stolen in the reported trials. There is one complete pair; a time limit ended the third run before its second search and its verification.

```sh
EDGES=1000000 LAUNCH_CORES=3-25 GROWTH_SECONDS=150 SEARCH_RATE=16000 TRIAL_SECONDS=3 bench/scripts/growth.sh /tmp/growth 8000 created grown created
```

| Highest operations/s | Created | Grown | Created |
| --- | --- | --- | --- |
| Within the standard limits | 37,125 | 15,500 | 38,250 |
| Within a p99 of 100 ms | 77,625 | 74,250 | |

**The grown cluster reaches 96% within 100 ms, but only 42% within the standard limits, against a goal of 90%.** Its first trial there, at 16,000/s, had a p99 of 26 ms, which ended the ascent.
The other search gave it 17, 21, 32 and 35 ms at 16,000, 24,000, 36,000 and 54,000/s, against 34, 17, 20 and 28 for the created cluster. Both stay near the limit over a wide range of rates, so trials of 3 s decide little,
but the grown one was slower at the three higher rates.

No request failed during the six splits, at 8,000/s, and the slowest took 148 ms. The sources were frozen for 13 to 71 ms, and each split copied 36,000 to 114,000 keys/s, which would be 42 minutes to 2.2 hours for 125 million edges.

## Earlier runs, on an overloaded host

Commit dc288bbd, `bench/scripts/growth.sh`, 1,000,000 edges, one front server and two index nodes. The runs had 7 or 14 reserved cores of a host with 32, whose other cores and disk were busy (load 60 to 100).
Every row is a single run. No run had a wrong answer, and `graph verify` and `index verify` were clean after each growth.

### Three copies at once

`cluster add` alone, beside 3,000 operations/s with three retries. The three copies ran at once, and heaps were 500 MB. **Requests failed in all three runs.** The first two ended with 24 partitions and 2 leaderships on every node.

| Cores | Failed requests | Frozen, ms | Keys/s per copy |
| --- | --- | --- | --- |
| Three storage nodes pinned to each of 4; 3 for the rest | **10,929 of 630,000**; the front server shed load during the copies | 327, 569, 633 | 43,000 to 58,000 |
| All 15 nodes and the generator on 7 | **1,660 of 360,000** in the 3 s around the first switch, and 2,380 in the first 3 s of cold traffic, before any split | 89, 152, 277 | 74,000 to 105,000 |
| One for each storage node, with the optimizing compiler and no warm-up; 2 for the rest | **10,607 of 300,000**, in 7 s of the copies | 111, 241 | 63,000 to 100,000 |

In the second run, the traversal p99 of each second was about 8 ms before the copies, 150 to 350 ms during them, and 15 ms afterwards. In the second of the first switch, a write took 1.9 s.
Most added nodes had no warm-up and no optimizing compiler, since the nodes outnumbered the cores. With one split at a time and half the rate, [no request had failed](../decisions/online-splits.md#measurements).

**Wrong guess:** that only shared cores caused the failures. In the third run, the copies also made one source so slow that the slow-node detector moved its leadership, which cancelled its split.
The next attempt began 30 s later, as the run ended. Whether a long copy can be cancelled in this way again and again was not tested.

A copy has no rate limit, so it takes whatever CPU its nodes have. That is the likely cause; no run isolated it.

One remedy was at first not kept: a delay after each page in `TransferDriver.copyPages`, of twice the page's duration and at most 200 ms. It passed the split tests and 120 seeds.
Its only run had no reserved cores, at a load of 105, and compares with none of the above: the copies took 23 s, and 59,228 of 390,000 requests failed from their start until the traffic ended, just after the switches.

#### One split per source node, with pauses

That delay is now kept, and automatic splits run together only if their sources share no node. Three nodes thus run one split at a time, and 60 nodes that grow to 120 need four rounds instead of two.
The two changes were not timed apart. All 15 nodes and the generator ran on 7 cores that other work also used, without the optimizing compiler, at 3,000 operations/s. Single runs, in this order:

| Build | Load average at the end | Failed requests | Frozen, ms | Seconds per copy |
| --- | --- | --- | --- | --- |
| Concurrent, no pauses | 54 | 51,631 of 300,000 | 375, 561, 1,003 | 16 to 20, at once |
| **In turn, with pauses** | 33 | **0 of 300,000**, and no retry | 22, 33, 40 | 5, each |
| The same, while builds and tests ran on those cores | 86 | **18,934 of 390,000** | 86, 93, 137 | 12, each |

All three ended with 2 leaderships on every node, no wrong answer and clean verifications. Two further runs, one of each build, were discarded: at a load average above 160, they failed most requests of their warm-up, before any node was added.
**The host's load differed as much as the builds, so the gain is likely but not established.** It needs alternating runs on a quiet host.

### 3 nodes grown to 9, against 9

Each storage node had one core and one loop, and the other nodes and the generator shared 5 cores. No node had a warm-up.

```sh
SERVER_CORES=9-13 CLIENT_CORES=9-13 EDGES=1000000 GROWTH_SECONDS=90 TRIAL_SECONDS=5 STRATAGRAPH_JAVA_OPTIONS='-XX:TieredStopAtLevel=4 -XX:ActiveProcessorCount=2' \
  SHAPE='--front 1 --index 2 --memory-mib 8000 --node-option=--lanes=3 --node-option=--warm-up=0' bench/scripts/growth.sh /tmp/growth 6000 grown created
```

| | Grown | Created |
| --- | --- | --- |
| Partitions; leaderships per node | 18; 2 | 18; 2 |
| Failed and resent requests in 90 s at 6,000/s, with all splits | 0; 0 | 0; 0 |
| Traversal p99 in those 90 s, ms | 377 | 52 |
| Storage cores at 12,000/s | 3.47 | 3.56 |
| CPU seconds of the busiest and the idlest storage node in that trial | 7.76; 6.26 | 7.32; 6.39 |
| Traversal p99 at 12,000/s, ms | 85 | 98 |

**The capacities were not obtained.** On this host both clusters missed the latency limits from about 2,200 operations/s on, far from saturation. By the CPU of the busiest node, the grown cluster would have
94% of the other's capacity, but CPU at a fixed rate understates differences.

The six splits ran up to three at a time, and the last copy ended 18 s after the first began. The sources were frozen for 32 to 126 ms. Each copied 90,000 to 137,000 keys/s, with a median of 99,000.
A partition of 125 million edges has 284 million keys, and so takes 48 minutes at the median and 53 at the worst rate, if the rate holds beyond the memory.

### Other checks

| Check | Commit | Result |
| --- | --- | --- |
| `bin/fault-run --scenario splits` | 2a611811, with the scenario | 18 splits, 9 kills of which 7 fell into a split, 21,905 operations, no violation |
| `bin/simulate --splits` | b0a57566 | 150 seeds from 4200000 pass |
| A cluster that 0.3.0 created and loaded with 100,000 edges: stop, upgrade, finalize, `cluster add` | dc288bbd | 3 partitions became 12 by themselves, with equal counts and clean verifications |
| Upserts by phone at 96 partitions on 5 storage nodes, without retries | dc288bbd | 3.06 prepares each. None of 5,777 failed while one node was stopped, and later killed, and restarted; the slowest took 170 ms |
| Searching writes at 96 partitions, for 150 s with 21 faults | dc288bbd | No dependency cycle in 2,368 acknowledged searching writes |
