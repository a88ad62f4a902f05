# hasId() unrolled a list beside other ids

- **Found by:** a model that compared the server with TinkerPop 3.8.3.
- **How it showed:** `g.V(1,2,3).hasId(1,[2,3]).id()` returned 1, 2 and 3. TinkerPop documents that only a sole collection is unrolled, as for `V()`, so the result is 1.
- **Cause:** The executor left such a step to the fallback, where TinkerPop 3.8.1 unrolls every collection. TinkerPop has since corrected that (TINKERPOP-3273).
- **Fix:** `TraversalBuilder` builds the filter itself if a collection is among several arguments, and the executor takes a collection among them for an id that no element has. The request's bytecode
  is unchanged, so its digest for an idempotency key is too.
- **First version:** It rewrote every `hasId()` with several arguments to `within()`, which `ScriptGrammarTest` reported as a difference from TinkerPop's parser. That test now ignores only
  the nesting in the steps of a script with such a list, and still compares its bytecode exactly.
- **Failed attempt:** An update of TinkerPop. The parent POM of 3.8.3 and `gremlin-core` 3.8.2 did not resolve from Maven Central.
- **Test:** `QuerySemanticsTest`, case "hasId() unrolls a collection only if it is the only argument"; `EquivalentFormGenerator` in the differential test.
