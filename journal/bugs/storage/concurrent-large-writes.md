# Concurrent writes of large vertices exhausted the heap of storage nodes

**Found by** an independent model that reviewed the project's records; another, which ran stress tests, reproduced it.

**How it showed.** With 24 clients that overwrote vertices of 15 MB, two of three storage nodes with 512 MiB exited.

**Cause.** Heap dumps showed three holders outside every budget: up to 141 MB of idle log buffers, each partition's last history chunk of up to 28 MB,
and the copies of two loops that applied such entries at once.

**Fix.** A log buffer above 4 MiB is released after its sync. A history chunk above 1 MiB can be collected at once. Entries above 2 MiB, with the rows
that they rewrite, reserve their copies from one budget per node, and wait for it. The reproduction then passed 5 of 5 times. The copy of its overlay
that a pinned snapshot makes is still not charged; it is bounded by the history of its partition, and was not reproduced: a storage node
with one partition and a heap of 1,014 MiB served 24 backups, eight at a time, beside 4,379 overwrites of 400 KB (one run).

**Cost.** Large entries of different loops wait for each other on a small heap. Each log frame above 4 MiB needs a new buffer.

**Tests.** `ScanMemoryTest.collectsALastChangeThatExceedsTheHistoryBudget`, which failed before, and
`ApplyBudgetTest.loopsOfOneNodeShareTheMemoryForCopies`.
