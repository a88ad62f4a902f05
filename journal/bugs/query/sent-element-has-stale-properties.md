# An element inside a list or a map had the properties of the request

- **Found by:** the model that tested clients during the work on 0.5.0.
- **How it showed:** After an account was blocked, `inject([account]).unfold().not(has(status, blocked)).addE(paid)` committed. A vertex sent as a reference had no properties.
- **Cause:** The fallback ran on the decoder's detached element. TinkerPop attaches only a direct argument of `inject()`.
- **Fix:** `ElementAttacher` replaces each vertex and edge in the arguments of the steps that can emit them. They are read at once, and an absent vertex [becomes a reference](sent-vertex-that-is-absent-takes-writes.md). A sent property stays the value that it is.
- **Cost:** One more pass over the arguments of a request on the fallback. A request that emits an absent edge is refused.
- **Test:** `QuerySemanticsTest.readsTheStoredPropertiesOfElementsThatTheClientSends`.
