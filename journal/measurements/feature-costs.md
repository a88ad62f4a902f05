# The cost of each Gremlin feature

The workload exercises few features, so a cost that grows faster than its input could hide in the others. `bench features`
times each on data sets of several sizes, with one sequential stock driver and 2 front, 3 storage and 2 index processes.

All figures are from 8 cores of an AMD EPYC host that were shared with other builds and clusters. The host's load average
was 134 to 192, so only ratios above about 2 mean something.

## What the first run showed

| Symptom | Cause | Change |
| --- | --- | --- |
| Searches between the writes of one transaction were quadratic | Each search evaluated every vertex that the transaction had written | `WrittenValueIndex` finds the writes that can affect a search |
| Upserts with a computed map, or on a non-unique index, made a round trip each | Only literal maps with a unique value were read ahead | A search for a literal reads the owners of the next 256 literals of its column with one `within` |
| `order().by(key).limit(n)` on edges without an edge order was quadratic | Storage reads all edges of the vertex once per 512 results | Above a limit of 2,048 the front server reads the edges once and sorts them |
| n changes of one multi-property were quadratic with a large constant | Each queued a copy of the list, and every value was measured again | Consecutive writes of one property are applied once |
| A search of two labels scanned the graph | An index covers one label | One search per label, concurrently |

The versions before and after, alternately, in milliseconds at n = 5,000:

| Feature | Before, runs 1 / 2 / 3 | After, runs 1 / 2 / 3 |
| --- | --- | --- |
| search of two labels | 35.3 / 11.3 / 43.4 | 16.1 / 9.0 / 13.5 |
| append to a list property | 442.2 / 215.2 / 411.2 | 143.9 / 116.2 / 128.8 |
| set meta-properties | 1,448.6 / 904.2 / 1,085.8 | 127.4 / 72.8 / 193.1 |
| sort edges with a limit of n | 270.5 / 94.4 / 243.7 | 81.3 / 31.0 / 40.8 |
| upsert by computed unique value | 2,148.5 / 2,329.0 / 3,345.5 | 566.8 / 515.9 / 611.3 |
| upsert by non-unique value | 15,164.1 / 13,552.5 / 13,297.7 | 753.7 / 709.3 / 893.9 |

Each row gains from one change, except the non-unique upsert, which gains from the first two; we did not time them apart.
The scan of two labels covered only about 5,000 vertices here; it grows with the graph, and the index search does not.

## Wrong guesses and failures

- We expected `order()` without a limit to be quadratic. It is linear: only a sort with a limit is sent to storage.
- For multi-properties we first skipped measuring the unchanged values. At n = 10,000 an append still took 1,639 ms, against
  1,271 ms before, in single runs. Applying consecutive writes once is what helped.
- The first version of the sort change let `GraphReader.readEdges` ignore the order. Both query paths sort again, but the
  simulator's clients do not, and it failed at once. The read that may skip the sort is now a separate method.

## All features afterwards

One run. A "tx" row is n requests in one `g.tx()`, each waiting for the one before.

| Feature | n = 10, ms | n = 1,000, ms | n = 10,000, ms |
| --- | --- | --- | --- |
| stream vertices | 9.5 | 34.4 | 162.8 |
| stream values | 5.3 | 8.4 | 31.6 |
| tx reads | 54.7 | 1,551.3 | 7,139.9 |
| tx writes | 55.6 | 644.2 | 9,508.1 |
| tx index searches and writes | 81.5 | 4,602.9 | 31,161.8 |
| ip search | 5.2 | 17.9 | 146.5 |
| ip search with limit | 3.5 | 2.4 | 2.6 |
| text search by words | 3.0 | 14.6 | 160.3 |
| text search by rare word | 3.4 | 3.7 | 3.3 |
| text search by prefix | 1.9 | 11.2 | 123.0 |
| fuzzy text search | 5.1 | 20.9 | 140.5 |
| search of two labels | 1.3 | 1.0 | 1.3 |
| write | 17.3 | 53.7 | 261.2 |
| write with idempotencyKey | 18.2 | 36.5 | 476.5 |
| resend with idempotencyKey | 0.8 | 1.8 | 12.3 |
| explain | 2.3 | 7.1 | 69.9 |
| profile | 1.9 | 9.0 | 73.1 |
| append to a list property | 9.3 | 22.3 | 365.5 |
| add to a set property | 7.1 | 19.7 | 524.4 |
| read a list property | 0.6 | 1.3 | 6.5 |
| filter by meta-property | 0.9 | 1.7 | 9.3 |
| set meta-properties | 5.9 | 11.0 | 391.9 |
| edges by supplied id | 1.5 | 33.4 | 241.2 |
| sort edges | 3.2 | 11.0 | 70.3 |
| sort edges with a limit of n | 0.4 | 7.8 | 28.0 |
| upsert by literal unique value | 14.9 | 75.3 | 705.7 |
| upsert by computed unique value | 20.9 | 76.5 | 856.0 |
| upsert by non-unique value | 10.8 | 116.1 | 1,135.5 |

## What remains

- A change of a multi-property still copies its list, and a commit rewrites all of its values.
- A search without a label scans, because the cluster does not know which labels have the property.
- An upsert whose value is not a literal of the query, such as one read from the graph, makes a round trip.
- Equality tells apart only the strings and integers that a transaction has written. Searches for other values or for ranges
  still evaluate every vertex on which it wrote that key.
