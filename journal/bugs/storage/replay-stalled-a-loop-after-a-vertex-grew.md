# A split's replay stalled a storage loop if a vertex grew within one import batch

**Found by** a model tester of the sliced import, as a tentative find on a loaded host.

**How it showed.** One transaction enlarged a vertex to 14 MB and added 5,000 edges, and 250 small writes to that vertex followed. During the replay, a read of another vertex took 1.4 s, and some splits were cancelled.

**Cause** (from the code, not profiled). Each mutation counted with the mean size of its commit, so the large values did not end their batch. `ImportedRows` measures the rows before a batch, and so applied all rewrites in one step.

**Fix.** A replayed write to a vertex counts with at least the size of its values. A value of 128 KiB ends its batch, and the next batch is sliced by the new size of the row.

**Cost.** Replayed batches of values that are larger in the heap than encoded are smaller. No format changes. A row can still grow by about 128 KiB before further rewrites in the same batch.

**Result.** The tester's script passes in 2 of 2 runs, whose slowest reads take 0.12 and 0.14 s. Each still logs one `does not respond to probes`, whose cause was not examined.
The tester suspects the large transaction on the source, since it also caused elections before a split.

**Test.** `SplitLoadTest.largeValueEndsItsImportBatch`.
