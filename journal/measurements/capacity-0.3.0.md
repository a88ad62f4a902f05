# The capacity of release 0.3.0

Do three runs of `bench capacity` agree within 10%, and what are the figures that later changes must beat? The [method](../decisions/capacity-search.md) has its own entry.

Release 0.3.0 (`2bbef676`) ran with default settings on 4 front, 6 storage and 4 index nodes, with 2 million edges, on virtual machines with 32 AMD EPYC cores that ran
nothing else. Nothing was pinned. Each series had a new machine. These are all runs; none had a wrong answer, and no trial was discarded or lost over 0.4% of its time.

```sh
bin/stratagraph bench capacity --launcher RELEASE/bin/stratagraph [--mix windowed]
```

## Searches

| Mix, generator | Operations/s | Per core | Front; storage; index, us | Traversal p50; p99, ms | p99 of all 18 trials | Key reads | Frames | Seconds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Standard, `75e303b3` | 43,271 | 4,873 | 85.3; 108.1; 11.9 | 7.9; 17.3 | 21.4 | 66.5 | 1.27 | 193 |
| | 43,517 | 4,910 | 85.7; 106.0; 12.0 | 8.3; 18.3 | 20.5 | 65.4 | 1.24 | 182 |
| | 42,786 | 4,761 | 87.9; 109.7; 12.4 | 8.6; 18.2 | 22.8 | 64.7 | 1.24 | 183 |
| Windowed, `d4acecd1` | 30,419 | 3,257 | 114.6; 175.2; 17.1 | 8.6; 18.8 | 24.4 | 60.6 | 1.78 | 225 |
| | 31,043 | 3,296 | 113.2; 173.6; 16.6 | 8.7; 19.1 | 33.3 | 60.5 | 1.74 | 219 |
| | 28,882 | 3,053 | 119.0; 191.2; 17.3 | 8.3; 18.2 | 26.5 | 60.4 | 1.91 | 223 |

The highest rate exceeds the lowest by 1.7% in the standard mix and by 7.5% in the windowed one; per core, by 3.1% and 8.0%. The standard figures agree with the
45,000/s at 4,920 per core of runs at a fixed rate. All runs had about 0.4 writes per edge and 2.22 read round trips per operation, and no request used the fallback.
The generator took 1.8 to 2.3 cores. In the windowed runs, the path search of 517 to 777 four-hop answers reached its budget, so those were checked in part.

The windowed mix sends 3,470 bytes per operation between nodes, against 1,450. In `bin/simulate --costs`, storage allocates 3.3 times as much for its two hops and 7.6 times as much for its four.

## Fixed rates

One run of `--rates 1000,45000`, with the standard mix, on the second machine. Both rates had 0.202 writes per edge and 56.9 key reads per operation.

| Offered per second | Per core | Front; storage; index, us | Traversal p50; p99, ms | Per core in each trial |
| --- | --- | --- | --- | --- |
| 1,000 | 418 | 755; 1,546; 93 | 1.58; 6.46 | 344; 389; 492; 484 |
| 45,000 | 4,902 | 85.7; 105.3; 12.9 | 9.79; 22.4 | 4,591; 4,937; 5,046; 5,067 |

## What went wrong, or is weak

- The step doubles after three moves in one direction, also among the measured trials. In the third windowed run, five misses in a row took the rate down to 23,700/s,
  and the two passes there lowered the result by about 5%. Two other runs rose to 57,200 and 40,900/s, which only wasted trials. A constant step was not tried.
- Trials at one rate vary widely: at 31,800/s, the p99 of traversals was 18.8 to 45.8 ms. Compactions are the likely cause, which was not examined. One trial decides nothing.
- The cost at 1,000/s still fell after 45 s of warm-up at 20,000/s. Give a low rate a longer `--duration`.
- The first 15 s of traffic had a p99 of 350 to 660 ms in every search, although the nodes had completed their own warm-up. The generator was cold too.
- Not run: pinned cores on a quiet host, the stock driver, uniform keys, a larger graph, and any rate above 57,200/s.
