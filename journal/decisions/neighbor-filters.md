# Filters of the neighbors in long lists

## Problem

`mergeE` reads the edges between two vertices. The cache holds the first 256 edges of a list, so at a vertex with more, the read seeks in every level-0 file and merges the unwritten changes.
With Zipf keys, an estimated 6% of all writes did that. It took about 8 us per write on the loop and on disk threads, and used up the loop's allowance for look-ups in memory, so that others went to disk threads too.

## Options

| Option | Result |
| --- | --- |
| Read at the other vertex | That is as often a busy one |
| A Bloom filter in RocksDB on vertex, label and neighbor | It would cost bytes for every edge, and change the stored files |
| Cache whole long lists | Each addition would copy up to megabytes |
| **A Bloom filter in memory for each list that is sought often** | Chosen: 1 to 2 bytes per edge, and at most 1 MiB per partition |

A list is scanned once its seeks have cost as much as the scan may, and again after four times as many if it was too long. Removals also add their neighbor, so a filter
serves every snapshot since its scan. A list above 131,072 edges gets none.

## Gain

One profile each, of writes alone on a busy host: the seeks took 3.5 us per write on the loops and under 0.9 on disk threads, against 5.0 and 2.3. The rates differed, 12,000 and 16,000/s, so the lists did too.

## Wrong guess

I expected the seeks to vanish. Most of those that remain probably find their edge: in a graph of 1 million edges, the busiest accounts soon have links to all the busiest devices. A filter cannot spare those.
