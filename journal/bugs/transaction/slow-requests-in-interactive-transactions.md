# Requests in `g.tx()` were four to five times slower than on 0.3.0

Found by `bench features` before release 0.4.0; the figures are in [performance-0.4.0.md](../../measurements/performance-0.4.0.md).
There were two causes. We first suspected work that grows with the read set, and found none.

## Reads

**Cause.** The benchmark reads a vertex with n list values, each with a meta-property. A write transaction caches the whole record, and
each read estimated its size again, with two streams per value. That took 63% of the front server's CPU samples. 0.3.0 visits every value too, with loops.

**Fix.** A decoded list of 64 or more values keeps its estimate (`SizedValueList`), and `RecordSizes` uses a loop. The estimates are unchanged.
A list that the transaction has written itself is still estimated at each read.

**Rejected.** Estimating only the requested keys: the estimate limits how many whole records one read fetches.

**Test.** `RecordSizesTest`.

## Index searches

**Cause.** A search runs at the transaction's snapshot and at the latest one. The first announced the fresh timestamp, which sets the
replica's delay between pulls to 3 ms, and the second waited for that pull. The profile showed no hot method.

**Fix.** `TimestampAnnouncer` announces only while the stable timestamp trails the fresh one. Announcements are hints, so isolation is unchanged.
Where other traffic keeps announcements going, such a search can still wait up to 3 ms.

**Test.** `SearchAheadTest`: 100 searches sent 99 announcements, and now send none.

## Figures

One run each, both versions at the same time on an overloaded host (load average about 85), so only large ratios mean something.
Each row of `g.tx()` gains from one of the fixes.

| Feature | 0.3.0, ms | Fixed, ms |
| --- | --- | --- |
| Reads, n = 3,000 | 5,598 | 5,324 |
| Reads, n = 10,000 | 15,199 | 11,318 |
| Index searches and writes, n = 3,000 | 7,888 | 8,427 |
| Text search by words, n = 10,000 | 107 | 145 |
| Text search by prefix, n = 10,000 | 54 | 84 |

The text searches did not repeat their factor of 5 to 10, and were not profiled. A factor of 1.5 remains possible.
