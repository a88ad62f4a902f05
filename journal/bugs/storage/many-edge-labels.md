# A vertex with very many edge labels exhausted the heap of idle nodes

**Found by** an independent model that tested the storage engine.

**How it showed.** After 300,000 edges with distinct labels, all storage nodes exited while warming their caches, and again after each restart.

**Cause.** The cached head of a vertex names every list and holds up to 1 KiB of each, without a bound on their number.

**Fix.** Above 128 KiB, about where the cache refused it anyway, a head is a marker of one byte. Reads of such a vertex find the lists on disk with one
cursor, in the same order and with the same page cursors as other reads. A limit on labels would not have opened existing data.

**Cost.** Each read of such a vertex goes to RocksDB. Without a label, a look-up of one neighbor there scans the unsorted lists.

**Test.** `ManyEdgeLabelsTest`: `limit(1)` visited 30,001 keys before. It also compares random reads of such a vertex with a model.

A directory that 0.2.0 had left in this loop was started with the same heap. It
had all 300,000 edges; `graph verify` was clean and `vertex drop` removed them.
