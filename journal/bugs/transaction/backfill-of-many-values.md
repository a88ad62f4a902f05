# A unique index could not be built over many or large values (index-11 = upgrade-9)

**Found by** independent models that tested the indexes and upgrades.

**How it showed.** With 800 values on each of 1,100 vertices, `schema apply` failed on a transaction limit. The rebuild after an upgrade repeated such
a batch forever.

**Cause.** A batch was 1,024 postings of any size, and claimed all values of their vertices; later batches read those again.

**Fix.** A transaction claims at most 8,192 values or 1 MiB, and may end inside a vertex. It skips postings whose vertex already owns the claim,
without reading the vertex. The cursor advances only past finished postings, and a batch says explicitly whether it is the last. A reported duplicate
is cut to 200 characters.

**Cost.** Up to three more round trips per batch.

**Tests.** `LargeValueIndexTest.claimsManyValuesPerVertexInBoundedTransactions`, of which one variant failed before, and
`findsDuplicateAfterBatchesThatEndedBySize`, which failed too.
