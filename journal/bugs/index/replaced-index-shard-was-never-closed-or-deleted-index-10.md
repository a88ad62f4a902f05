# A replaced index shard was never closed or deleted (index-10 = index-17)

**Found by** an independent model that tested the indexes.

**How it showed.** After shard growth, old nodes kept applying all records of the old shard, reported it as being rebuilt, and kept the values of
dropped indexes past the erasure bound.

**Cause.** `IndexNode` visited only the shards that the cluster map still lists.

**Fix.** It closes each replica that it holds and the map lacks; the existing code then deletes its postings.

**Cost.** None.

**Tests.** `ClusterGrowthTest.deletesReplacedShard`, which failed before.
