# Searching for the capacity

## Problem

At a fixed rate, an event loop spends what it saves on smaller batches, so CPU time hides gains. The figure that shows them is the highest rate
within the limits. Three things make that hard to repeat:

- Writes make later reads heavier, from 19 key reads per operation on a new graph of 2 million edges to about 70. A search with runs of a fixed
  duration writes more on a faster build, and so punishes it.
- Near the limit, p99 varies between runs of a few seconds as much as it does over 10% of the rate.
- A comparison needs six searches, so each has about four minutes.

## Options

Only the last was built. The durations are estimates from 0.3.0, which takes about 30 s to start, 5 s to load and 40 s of traffic to reach its steady cost.

| Option | Why not, or why |
| --- | --- |
| `bench run --find-max-rate`: bisection on one graph | Later rates meet a heavier graph, and one miss by chance excludes all higher rates for good |
| A new cluster, or a restarted copy, for each rate | Exactly equal writes, but over 70 s per rate: three rates, with one sample each |
| A new graph in the warm cluster for each rate | The graphs share their indexes, and each load leaves compactions for the next rate |
| A fixed list of rates, forward and backward | Equal mean writes per edge, so `--rates` uses it. As a search, it spends most of its time far from the limit, and fails if the list misses the limit |
| A staircase of trials with a fixed number of operations | Chosen. The measured trials cover the same writes per edge at whatever rate they settle, all of them are near the limit, and a miss by chance costs one step |

Flushes, compactions and collections follow the number of operations too, so a trial meets as many of them at any rate.

## What the figure means

The staircase settles where half of the trials are within the limits. The result is the mean of those that were, which is about half a step, or 2%,
lower. Each of them was measured; nothing is interpolated. The trials that missed are not hidden: the report has the percentiles of all measured
trials together, whose p99 of traversals was 20.5 to 22.8 ms for 0.3.0, and up to 33 ms in the windowed mix. So a run of five minutes at the result can miss the limit, and a rare long stall
counts only as one missed trial. The figure compares builds; a claim that a rate is within the limits needs the long run.

## Details

- The measured build starts its own nodes, through its launcher, so that its defaults apply. The load, the traffic and the checks are always this build's.
- The servers' counters are read for the last time up to 100 ms before the traffic ends. Otherwise the time that the reading takes would count as idle time of a trial of one second.
- A miss with over 2% of stolen time does not lower the rate, and no such trial enters a figure. Its writes still count.
- In the first runs, the operations per core at 39,200/s rose from about 3,900 after 28 s of traffic to 4,450 after 38 s. A search has finished that
  before it measures, but `--rates` had not, so its warm-up became 45 s.

The runs are in [capacity-0.3.0.md](../measurements/capacity-0.3.0.md).
