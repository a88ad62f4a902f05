# Applying an entry with any amount of intent records

## Problem

The intent records of an entry [can be 512 times its rows](../bugs/storage/composite-keys-exhaust-heap.md). A limit at the prepare is not enough: clusters of release 0.4.0 have such entries in their logs, and one vertex that an index was built on later must stay removable.

## Options

| Option | Result |
| --- | --- |
| Truncate or hash long components | Bounds each key, but is a new key format with a rebuild, loses the order of long values, and does not help an entry that is already logged. Not built |
| Share equal components among the records in memory, as the words of a text share their id | 100,000 vertices under 256 indexes with short keys still have 2.5 GB, and long ids multiply plain indexes too. Not built |
| Estimate at the prepare from row lengths alone | A vertex with a large unindexed value would count as if every index repeated it, and ordinary updates would be refused. It remains as the test of whether to measure |
| **Spill segments ahead of the header, and measure large prepares** | Chosen. The format already allowed segments after the header's end, for an interrupted write-back |

## Details that the tests pin

- Only segments that start at or after the last captured end are spilled. A write-back in flight may hold a shorter version of the segment before them, and would overwrite the longer one.
- A sliced commit appends to the log directly, and the log hides those records until the commit ends. Buffering them, as before, has no bound.
- The spill on the loop counts the bytes of one step, not all unwritten ones. Otherwise a slow disk, whose write-backs lag, would make the loop write.
- Slices first started at one mutation for every large commit. That changed the slices of ordinary commits for no gain, so only entries that composite indexes may multiply do.

The limit of 256 MiB bounds time and disk space, not memory. 100,000 writes reach it only with about 25 indexes on each written key.
