# Partition states and sparse ids

**Problem.** A split replaces one partition by several new ones, so ids get gaps, lose their slot order, and exist before and after they
serve. A search for the partition count found 37 files. Arrays indexed by id were in the router, the read queues, the key splitter, the
prepare windows, pinned snapshots, recovery reports and `EpochState.commitDigests`. The last would have crashed every replica at its
first commit with a new id.

**Decision.** `SlotTable` holds each id's range and state, and `nextPartitionId`. `ClusterMap.partitions` remains the list of Raft groups.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the state is stored | In `SlotTable`, which has its own codec. A dense table keeps its bytes; any other starts with an empty range, which no release wrote | A component of `PartitionPlacement` or `ClusterMap`: their layouts are derived, so five messages, a log command and the stored map would each need a second version |
| How a node knows that an id is deleted | It is absent and below `nextPartitionId`. An absent id above that makes the caller fetch the map | A list of deleted ids grows without a limit. Absence alone would let a node with a stale map abort a committed transaction |
| Commit digests | The same `long[]`, with a marker, a seed and sorted ids once the table is not dense | New layouts of the header and the report. A dense array padded to the highest id takes up to 512 KiB in every write-back |
| The seed of a pair's digests | 0 if one of the two is newer than the other's last reset | One seed per partition, which was tried first. A partition that was added later got its own epoch as the seed, and the next power failure reported a lost commit. Seeds with a fixed table could not show that; `PartitionSetTest` did |
| Ids in a backup or export | In the session, after a marker that 0.3.0 refuses, unless they are 0, 1 and so on. Files are numbered by index | Ids in file names, which would change the backup format. Ids after the schema, which was tried first: the schema has an optional end too |
| Whether stored postings belong to a shard | The shard lists every partition that they followed, and has the same slots | Equal slots alone: a replica that missed the end of a deleted partition's log would keep stale postings |
| Routes of deleted partitions | Kept, and calls fail at once | Removal, after which every callback of an open call needs a check. A route is a few hundred bytes |
| Shards of a new table | Round robin in slot order, which gives a dense table today's shards | Contiguous slots, which only merges would need |

**Check.** Half of the simulator's seeds without an upgrade start with sparse, unordered ids and uneven ranges. A quarter of those each had
an idle incoming or retired partition, until [real splits](online-splits.md) replaced them. `PartitionSetTest` adds, retires and deletes empty partitions in a running cluster.
