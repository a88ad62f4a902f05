# Two transactions withdrew from a balance that both read from a returned vertex

**Symptom.** In `g.tx()`, two clients read `gtx.V(id).next().value("balance")`, each wrote 100 - 80, and both committed. No fault was needed.

**Cause.** `ResultConverter` and `StoredVertex.detachWithProperties` registered no read, so that a write which returns its vertex stays blind. That
holds for a single request, whose client sees the result after the commit. In `g.tx()` the client sees it before.

**Fix.** In `g.tx()`, converting a vertex with its properties reads all of them, wherever it is in the result. Edges, properties and `subgraph()` were
validated already, by the steps that read them.

**Cost.** In `g.tx()`, `property(...).next()` conflicts with a concurrent write of any other key of that vertex. `iterate()` and `materializeProperties=tokens` do not.

**Test.** `ReturnedElementTest`; 50 of its 90 cases failed before. `QuerySemanticsTest.doesNotValidateThePropertiesOfAReturnedVertex` asserted the bug.
