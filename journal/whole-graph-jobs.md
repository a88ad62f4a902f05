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

## Known limits

The benchmark's random links form one giant component: 1,292,989 of 1,328,901 vertices at 10 million edges with `--max-degree 100`. Each
planted ring lies within one component, but that says little, so a property test compares the result with a breadth-first search.

`graph verify` still sends 8 bytes per edge half to one front lane, and starts again from the beginning after a failure.
