# An expired vertex with a few large edges was never removed (engine-7 = upgrade-5)

**Found by** independent models that tested the storage engine and expiry.

**How it showed.** Each pass failed on `maxWriteBytes` at a vertex with 17 edges of 1 MB.

**Cause.** Only the degree decided whether a vertex is dropped in several transactions. A step of such a drop could also exceed the limit, if its page
ended with a very large edge.

**Fix.** A single vertex whose drop is too large is marked. A step that is too large is repeated with half as many edges.

**Cost.** None.

**Tests.** `VertexRemovalTest.expiresVertexWithFewLargeEdges`, which failed before.
