# Restores and loads exhausted a front server's heap

**Found by** an independent model that tested backups and loads.

**How it showed.** Restoring 16 vertices of 12 MB ended the front server. A file with 500 short columns caused an OutOfMemoryError.

**Cause.** The client bounded the number of batches in flight and not their bytes. A batch's size omitted the property names, which every row repeats. The server never charged the transaction.

**Fix.** At most 16 MiB are in flight per server, the names count, and the buffered writes are charged before the commit.

**Cost.** Wide files load in smaller batches, and very large vertices restore one at a time per server.

**Tests.** `LargeVertexJobsTest.restoresVerticesOfTwelveMegabytes` and `CsvLoaderTest.boundsTheBytesOfABatchOfManyShortFields`; both failed before.
