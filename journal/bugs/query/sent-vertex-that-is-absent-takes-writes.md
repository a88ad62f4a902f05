# A sent vertex that no longer existed failed a read, and took writes in `g.tx()`

- **Found by:** the model that tested the query fixes of 0.5.0.
- **How it showed:** `inject([dropped]).unfold().label()` failed, which 0.4.0 answers. `addE().to(constant(dropped))` succeeded until the commit.
- **Cause:** [`ElementAttacher`](sent-element-has-stale-properties.md) made a `StoredVertex` without a test of its existence, which all other code assumes of a traverser.
- **Fix:** It reads the vertices at once, as it does the edges. An absent one becomes a reference, which has an id and a label, no properties, and refuses writes. Refusing the request would have broken reads that 0.4.0 answers.
- **Cost:** One batched read, and a condition on the existence of each sent vertex, also if the request uses only its id.
- **Test:** `QuerySemanticsTest.treatsASentVertexThatNoLongerExistsAsAReference`.
