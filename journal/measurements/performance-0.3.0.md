# What the fixes of release 0.3.0 cost

Release 0.2.0 (`db5b89f5`) against development builds of 0.3.0 (`83950921` in series 1 and 2, `c21fc5b5` in series 3), on virtual machines
with 32 AMD EPYC cores that ran nothing else but shared their hosts.
Each run has a new cluster, 2 million edges, its own version's load generator, 30 s of warm-up and 30 s at 45,000 operations/s:

```sh
bench/scripts/fresh-run.sh CHECKOUT NEW_DIRECTORY 45000:30:30
```

These are all runs, in their order. None had a wrong answer. Stolen cores are the time that the machine waited for its host, averaged over
the whole run with its start and load. A failed request was refused for overload after three retries.

| Series | Version | Stolen cores | Per core | p50 of traversals, ms | p99 of writes, traversals and searches, ms | Failed | Within the limits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 0.76 | 4,482 | 11.1 | 28.4, 26.2, 24.4 | 0 | No |
| | 0.3.0 | 0.05 | 4,757 | 9.3 | 23.4, 20.2, 20.2 | 0 | No |
| | 0.2.0 | 0.16 | 4,650 | 9.7 | 30.3, 28.8, 25.9 | 0 | No |
| | 0.3.0 | 1.36 | 4,055 | 50.9 | 142, failures, failures | 43,767 (3.2%) | No |
| | 0.2.0 | 2.08 | 4,234 | 23.3 | 94.7, 128, 93.7 | 261 (0.02%) | No |
| | 0.3.0 | 3.77 | 4,376 | 13.5 | 44.8, 49.4, 40.4 | 0 | No |
| 2 | 0.2.0 | 0.14 | 4,962 | 7.9 | 21.0, 17.7, 18.6 | 0 | Yes |
| | 0.3.0 | 0.04 | 4,994 | 8.3 | 21.9, 18.8, 19.2 | 0 | Yes |
| | 0.2.0 | 0.08 | 4,943 | 8.3 | 21.2, 17.9, 18.2 | 0 | Yes |
| | 0.3.0 | 0.01 | 4,895 | 8.9 | 22.9, 19.6, 19.2 | 0 | Yes |
| | 0.2.0 | 0.10 | 4,780 | 8.8 | 22.7, 18.8, 19.6 | 0 | Yes |
| | 0.3.0 | 0.02 | 4,925 | 8.8 | 23.2, 20.1, 19.8 | 0 | No |
| 3 | 0.2.0 | 0.44 | 4,717 | 9.2 | 22.8, 19.2, 18.9 | 0 | Yes |
| | 0.3.0 | 0.29 | 4,622 | 10.1 | 24.8, 21.6, 21.8 | 0 | No |
| | 0.2.0 | 0.15 | 4,720 | 9.7 | 24.3, 21.0, 20.4 | 0 | No |
| | 0.3.0 | 0.07 | 4,722 | 9.9 | 24.3, 21.1, 21.1 | 0 | No |
| | 0.2.0 | 0.05 | 4,835 | 8.4 | 22.4, 18.3, 18.9 | 0 | Yes |
| | 0.3.0 | 0.02 | 4,915 | 8.8 | 22.8, 19.5, 19.6 | 0 | Yes |

The second series was run, on a new machine, because the first one's host was busy. In both, the median per core of 0.3.0 is within the range of 0.2.0,
at 0.98 and 1.00 times its median. In the second, the p99 of traversals is 1.1 to 1.7 ms higher in each pair, although 0.3.0 lost less time to the host.

The third series, on another new machine, includes the later fixes and is the one in [performance](../../docs/performance.md). The median per core of 0.3.0 is
1.00 times that of 0.2.0. Both are 4 to 5% below the second series, so that drop is not a cost of the later fixes. The p99 of traversals is 0.1 to 2.4 ms higher
in each pair, again with less stolen time. The load generator also retried more often in each pair: 181,223, 168,018 and 119,118 times for 0.3.0, against
75,479, 113,836 and 103,761. The cause was not examined.

The run with 3.2% of failures was not profiled. Stolen time is the likely cause, but another run lost more and failed nothing, so these runs
do not show that 0.3.0 tolerates a busy host as well as 0.2.0. No other rate was measured.
