# The gain over the baseline

The tag `baseline` is commit 677d3bc: every traversal runs on TinkerPop's steps. It is compared here with a29c89a.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores (family 25) and 125 GiB. 4 front, 6 storage and 4 index nodes
with default settings, and a fresh load of 2 million edges for each run. The two builds alternate, and the generator of
a29c89a drives both. Each run has two warm-up steps and two measured steps of 30 s, so none is a 5-minute record.

```sh
GENERATOR_CHECKOUT=. bench/scripts/fresh-run.sh BASELINE_CHECKOUT /tmp/old 2000:0:12 4000:0:25 8000:6:30 20000:5:30
bench/scripts/fresh-run.sh . /tmp/new 12000:0:20 30000:0:15 40000:8:30 50000/30000:6:30
```

The baseline's rates come from one series of 7 s steps. It was not refined between 8,000 and 11,000, so the baseline's
highest rate within the limits may be above 8,000. It was not yet saturated at 20,000.

| Operations/s | 2,000 | 3,000 | 4,500 | 6,000 | 8,000 | 11,000 | 15,000 | 20,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Per core | 329 | 376 | 429 | 508 | 673 | 807 | 967 | 1,201 |
| Traversal p99 ms | 7.9 | 7.5 | 13.6 | 35.8 | 13.9 | 98.3 | 94.7 | 69.1 |

## Results

No answer was wrong.

| Build | Run | Offered/s | Cores | Per core | p99 ms: write / traversal / search | Failed | Within the limits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 1 | 8,000 | 11.70 | 684 | 10.9 / 11.9 / 9.3 | 0 | Yes |
| | 2 | 8,000 | 11.89 | 673 | 11.5 / 12.3 / 9.5 | 0 | Yes |
| | 3 | 8,000 | 11.68 | 685 | 10.8 / 11.7 / 9.0 | 0 | Yes |
| | 1 | 20,000 | 16.80 | 1,190 | 40.2 / 45.1 / 38.7 | 0 | No |
| | 2 | 20,000 | 17.23 | 1,161 | 40.4 / 45.6 / 38.4 | 0 | No |
| | 3 | 20,000 | 17.09 | 1,170 | 42.8 / 47.1 / 39.2 | 0 | No |
| a29c89a | 1 | 40,000 | 9.95 | 3,945 | The timeout, 5 s | 22,088 | No |
| | 2 | 40,000 | 9.80 | 4,080 | 20.2 / 20.4 / 19.2 | 0 | No |
| | 3 | 40,000 | 9.42 | 4,248 | 26.0 / 26.2 / 23.4 | 0 | No |
| | 1 | 30,000 | 8.48 | 3,538 | 18.6 / 17.9 / 15.9 | 0 | Yes |
| | 2 | 30,000 | 8.88 | 3,378 | 23.2 / 22.8 / 20.1 | 0 | No |
| | 3 | 30,000 | 8.36 | 3,587 | 14.5 / 14.0 / 12.7 | 0 | Yes |

The gain is 5.2 times per core: the median at 30,000/s, where two of three runs met the limits, over the baseline's at
8,000/s. The worst against the best is 4.9. I expected 40,000 to 50,000/s to be within the limits, and no run at 40,000
was. One cold warm-up step of a29c89a also had 426 failures.

The failures of run 1 recurred on two more machines; see [janusgraph-comparison.md](janusgraph-comparison.md).

## The release's code

b5a716e, which has two lanes per front server, against the baseline, by the same method with one warm-up step. No answer was wrong and no measured request failed.

| Build | Offered/s | Per core | p99 of traversals, ms | Within the limits |
| --- | --- | --- | --- | --- |
| Baseline | 8,000 | 600, 587, 599 | 76, 20, 16 | The last two |
| b5a716e | 58,000 | 4,480, 4,564, 4,539 | 42, 24, 19 | The last |

The gain is 7.6 times. The host took some CPU from the first pair. An attempt to repeat the comparison with JanusGraph on this
build failed, because its servers did not outlive their set-up step; our three runs in it gave 4,800, 4,647 and 4,607.

## An earlier figure that misled

One run at 0742755, four commits before the tag, on a busy host with 2 front, 3 storage and 2 index nodes gave 273 per
core at 2,000/s, with a p99 of 41 to 56 ms. The baseline's cost per operation falls steeply with the rate, so a ratio
against that figure would overstate the gain 2.5 times.
