# A large row exhausted a front server's heap, or could not be removed

**Found by** an independent model that tested the fixes of the operator's tools.

**How it showed.** With a heap of 512 MiB, the load of a vertex of 118 MiB failed with `OutOfMemoryError` and was resent for two minutes. One of 60 MiB was
loaded, but `drop()`, `vertex drop` and expiry needed more request memory than the server had.

**Cause.** An operator's request was admitted up to 128 MiB on any heap, and a load holds several copies of it. Every drop read the whole vertex.

**Fix.** A body above 17 MiB is refused from its headers unless it is at most a fifth of the request memory, so what a front server loads it can also read and
drop. A body whose small values exhaust the heap as they are decoded is refused too. Expiry and `vertex drop` read only the properties with a unique index or an expiry
rule, so they also remove a vertex that a larger heap stored. `drop()` still reads all: that read waits for pending writes, at whose locks the commit could be rejected.

**Cost.** Restoring an element of 120 MiB needs a heap of 1.5 to 3 GiB. An edge, or unique values, stored through a larger heap still need that heap to be removed.

**Tests.** `HttpRequestReaderTest.limitsAnOperatorRequestByTheRequestMemory` and `VertexRemovalTest.removesAVertexThatExceedsTheRequestMemoryAndReleasesItsClaim`.

**Still open.** `RemoveEdge` carries all stored properties, from which storage derives the edge's key in each order and validates ranges, and a claim is released by its value.
Removing either without reading it needs new log entries; that was not attempted. `VertexRemovalTest.removesAnEdgeThatExceedsTheRequestMemory` and
`removesUniqueValuesThatExceedTheRequestMemory` are expected to fail.

A second reading found one small change, and rejected it unbuilt: to exempt the read of a removal from the request memory. The front server would still hold the page, the decoded
element and the encoded commit, with the edge twice. That can exhaust its heap, and expiry would repeat it at every pass.
