# A RocksDB insert hint deleted other partitions and indexes (membership-0 = libraries-1)

**Found by** two independent models, which tested membership changes and library settings.

**How it showed.** A node that was refilled from snapshots held 1,675 of 2,000 vertices and reported health. Dropping an index erased the
other indexes of a node with several shards. Some runs ended with SIGSEGV instead.

**Cause.** With `memtable_insert_hint_per_batch`, RocksDB keeps one hint per write buffer, which has two skip lists. In a concurrent write
group, a put after a range deletion reused the hint of the tombstone list, and was then read as the deletion of the range from its key to its value.

**Fix.** The option is off. That does not repair a damaged replica. The cost, a longer search per key in concurrent writes, was not measured.

**The other options** were reviewed by reading. `memtable_insert_with_hint_prefix_extractor` is the only similar one; `MemTable::Add` applies it
only to the point list, and the test runs with it. Reverse scans and scans across prefixes use total order. `getAll` reads again each key for which
the size-limited batch returned null, and an incomplete read from memory is an exception, not an end. The rest tune sizes, filters and compaction.
One difference from our assumptions loses no data: a compaction without disk space is a soft error in RocksDB, which fails no write.

**Test.** `RocksStoreTest` writes such batches from 8 threads into the real RocksDB. With the option, both variants failed in the first of 60 rounds.
