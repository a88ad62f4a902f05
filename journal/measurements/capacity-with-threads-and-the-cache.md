# Capacity with several lanes, and with the front cache

## Method

`bench capacity` on a virtual machine with 32 cores that ran nothing else: 4 front, 6 storage and 4 index nodes, 2 million edges, the standard mix, and the generator of `3a6c62e8`.
Three rounds each ran release 0.3.0, then `3a6c62e8`, then that with `--front-cache-percent=25`. At most 0.2% of the time was stolen, and one trial of 0.3.0 was discarded. No answer was wrong.

| Version | Operations/s | Per core | Front; storage; index, us | Traversal p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 39,606 | 4,320 | 94; 123; 15 | 8.2 | 21.0 |
| | 47,774 | 5,194 | 79; 103; 11 | 8.6 | 22.0 |
| | 42,631 | 4,620 | 90; 114; 13 | 8.9 | 21.9 |
| Defaults: 3 lanes, 2 storage loops | 79,394 | 4,421 | 106; 109; 11 | 7.8 | 19.1 |
| | 90,835 | 4,803 | 97; 101; 10 | 8.3 | 19.5 |
| | 86,220 | 4,574 | 102; 106; 11 | 8.2 | 19.2 |
| With the cache | 121,006 | 5,804 | 94; 69; 9 | 5.5 | 26.2 |
| | 116,153 | 5,639 | 97; 71; 9 | 5.2 | 25.9 |
| | 114,520 | 5,507 | 100; 73; 10 | 5.3 | 25.7 |

Three more rounds alternated 0.3.0 and the defaults of `7e15d98b` with `--rates 1000,45000 --warm-up 25 --duration 12`. No request failed or was retried.

| Rate | Version | Traversal p50, ms | Traversal p99, ms | Per core |
| --- | --- | --- | --- | --- |
| 1,000 | 0.3.0 | 1.54; 1.62; 1.58 | 7.0; 7.8; 7.6 | 376; 369; 370 |
| | Defaults | 1.67; 1.64; 1.86 | 10.5; 10.1; 10.4 | 305; 313; 291 |
| 45,000 | 0.3.0 | 9.28; 9.47; 9.47 | 21.9; 22.0; 21.8 | 4,417; 4,416; 4,369 |
| | Defaults | 5.12; 5.12; 5.34 | 12.6; 12.9; 14.1 | 3,180; 3,254; 3,191 |

## What it shows

- The defaults double the capacity by using twice the cores. Per core they equal 0.3.0, and have lost the [earlier gain](capacity-of-the-first-changes.md) to 5,629, which had one lane and one loop.
- Below its capacity, this version spends more CPU for less latency: 38% more at 45,000/s. At 1,000/s it is worse in both, which misses a goal.
- The cache now wins on this graph, by 1.35 times the capacity and 1.23 times per core. At `d16e0ba0` it lost, with 57,238 against 73,826 in one run each. The changes between the two were not timed one by one;
  they include the reuse of the cache's log segments, the end of class unloading and later ticks. It stays off until it has also won on 200 million edges.
- With the cache, the p99 of searches reaches its limit first, and that of writes is close behind.
- **The goal of 9,800 per core needs about 100 us, and an operation takes 177.** With no reads to serve, storage still costs 280 us for each write, and a front server costs as much with the cache as without.

## Wrong guess

Each part was profiled on a busy host, where the parts cost less than they do together at this rate. I expected the front server's cost to fall by half once reads were local. That difference is unexplained;
the candidates are smaller batches on more threads, and 14 processes that share 32 MiB of last-level cache. The next profile must be of the whole cluster on an idle host, near its capacity.
