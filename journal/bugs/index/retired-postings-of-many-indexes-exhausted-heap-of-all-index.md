# Retired postings of many indexes exhausted the heap of all index nodes

**Found by** an independent model that tested the indexes.

**How it showed.** Overwrites on 64 indexes made both index nodes exit with OutOfMemoryError.

**Cause.** Each index could keep a sixteenth of the cache size, and nothing bounded the sum.

**Fix.** All indexes of a node together keep an eighth of the cache size, and the largest loses its oldest entries. The other buffers of postings that
were bounded only by count now have limits in bytes: early batches, the deferred records of a build, an audit's records and pages, and the keys that
`index verify` lists.

**Cost.** With more than two busy indexes, searches at old snapshots expire sooner, and are repeated or RETRYABLE.

**Tests.** `LargeValueIndexTest.boundsRetiredPostingsOfAllIndexesTogether`, which failed before. The other byte limits have no tests of their own.
