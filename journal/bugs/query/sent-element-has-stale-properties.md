# An element inside a list or a map had the properties of the request

- **Found by:** the model that tested clients during the work on 0.5.0.
- **How it showed:** After an account was blocked, `inject([account]).unfold().not(has(status, blocked)).addE(paid)` committed. A vertex sent as a reference had no properties.
- **Cause:** The fallback ran on the decoder's detached element. TinkerPop attaches only a direct argument of `inject()`.
- **Fix:** `ElementAttacher` replaces each vertex and edge in the arguments of the steps that can emit them. Vertices are read together on first use, and an absent one has no properties. Edges are read at once. A sent property stays the value that it is.
- **Cost:** One more pass over the arguments of a request on the fallback. A request that emits an absent edge is refused, and one that returns an absent vertex fails.
- **Test:** `QuerySemanticsTest.readsTheStoredPropertiesOfElementsThatTheClientSends`.
