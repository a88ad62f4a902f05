# Jobs over the whole graph

## Problem

The rings of a graph could not be listed, and it could not be exported under writes. At 15 billion edges a backup takes hours (estimated), and
failed with any node that held a pin. `index verify` sent every posting through one front lane and had a limit of 2 hours. By reading the
code: `graph verify` scans 16 partitions at once, so the pins of the others expired after 5 minutes.

## Options

Only the chosen options were built. The others were rejected by reasoning, without a measurement.

| Question | Option | Outcome |
| --- | --- | --- |
| A pinned node fails | Pin another replica then | Impossible: history lasts 60 s, and 5 s on a follower |
| | Pin all replicas at the start, followers through their read barrier | Chosen. Every replica retains overwritten data |
| Where to continue | At the page's cursor | Cursors are stored keys, whose name tokens and edge order can differ between replicas |
| | At the start of the partition | Chosen. It is also the unit of `--resume` |
| Components | Label propagation between storage nodes | One pass per hop, and state on the serving nodes |
| | Scan both halves for the degrees, then the edges | Three scans of the edges |
| | One scan into a temporary file of number pairs; union-find in the command | Chosen. Memory grows only with the vertices |
| Component names | Consecutive numbers | A stored number would name another ring after the next run |
| | The lowest id | Chosen |
| Write-back | The bulk loader | It would create a vertex that was dropped after the snapshot, and cannot remove a stale value |
| Integer ids in CSV | `~id:Long` | Breaks readers that look for `~id`, and needs a file per combination of types |
| | A type column | Chosen |
| Other values | More column types | Still lacks meta-properties and arbitrary keys. One JSON column holds all of them |
| Loading generated edge ids | The benchmark's look-up of a batch's first and last edge | Skips edges if a repeated load forms other batches, so each is looked up |

## Latency beside an export

`bench/scripts/daily-jobs.sh` on 16 cores of a shared host, with 20 million edges and 10,000 operations/s. One run per row.

| Entries per page | Partitions at once | Export since the nodes started | Seconds | Traversal p99 in ms, with and without |
| --- | --- | --- | --- | --- |
| 16,000 | 4 | First, after `components` | 34 | 157, 11.6 |
| 16,000 | 4 | First | 36 | 165, 13.1 |
| 4,096 | 4 | Second | 38 | 21.9, 13.1 |
| 4,096 | 3 | First | 47 | 82.9, 21.5 |

I first blamed the sync of the export's files. A probe of the disk saw no slow sync in the slow seconds, and the collectors' pauses were at most 27 ms. I
then blamed the size of the pages, but rows 2 and 3 differ in two ways. Row 4 shows that small pages do not remove the slow start, so their own gain is not established.
The slow seconds are the first 7 to 10 of a node's first export. The likely cause is recompilation of code that requests share; it is not confirmed.
The next thing to try is a scan of pages in the [warm-up](warm-up.md).

## Known limits

The benchmark's random links form one giant component: 1,292,989 of 1,328,901 vertices at 10 million edges with `--max-degree 100`. Each
planted ring lies within one component, but that says little, so a property test compares the result with a breadth-first search. On a random
graph of 20,000 vertices in a real cluster, the result also equalled that of NetworkX 3.6.1 for three limits of the degree.

`graph verify` still sends 8 bytes per edge half to one front lane, and starts again from the beginning after a failure.

## Two hundred million edges with three replicas

The warm-up now scans pages. In single runs, the compilers then took 7 and 9 us per operation on the front and storage tiers during a first export, instead of 15 and 18.

[The manual](../../docs/jobs.md#speed) has the first full run. Its first step without a job had a p99 of 38 ms while the host lost 4 cores, so the ratios use the second, of 8 ms.
The traffic alone completed 40,000/s with a p99 of 63 ms; the peak was not searched. The exports' slow period coincided with stolen time, and neither cause was isolated. Six partitions at once finish in a quarter of the
allowed ten minutes, so a lower default parallelism is the next thing to try. During two minutes of expiry, the table files varied between 32 and 40 GiB, which is too short to show a level.
