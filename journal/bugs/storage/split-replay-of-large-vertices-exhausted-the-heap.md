# The replay of small writes to large vertices exhausted the heap of every replica

**Found by** an independent model that tested splits (case `0.4.0-splits-2`).

**How it showed.** 25 integer writes a second to vertices of 2 MB, during a split, ended all three storage nodes, and again at their first restart.

**Cause.** A batch joins up to 256 replayed mutations by their encoded size. The target loaded and rewrote all of their rows at once, and an entry that needs all memory runs alone.

**Fix.** `ImportedRows` applies a batch's writes to stored vertices ahead of its entry, about 2 MiB of rows at a time, within the `ApplyBudget` and with write-backs in between.
It changes no format, so it also applies the entries that 0.4.0 has left in a log. Closing batches by row size at the source would not have done that.

The progress is not stored. After a crash, or on a replica that gets a Raft snapshot meanwhile, the slices are applied again with the same result. That holds only for vertices
whose first mutation in the batch is a property write or a drop, so the others stay in the entry. A repeated batch, which has no effect, now loads no row either.

**A lead of the same report.** A target derived the index keys of every text and discarded them. That was so: `ImportedRowsTest.splitsNoTextIntoIndexKeys` failed.
A target now derives no intent record until it is activated, so long texts no longer count towards the timeout of a call.

**Cost.** The rows of a batch are no longer loaded while the previous entry is applied.

**Test.** `ImportedRowsTest`, with a restart after 0, 1, 2 and 20 slices.

Three nodes that the case had ended under 0.4.0 started with the fix and the same heap at the first attempt. They had all 240 vertices, and `graph verify` was clean.
