# A strategy option read the front server's files and environment

- **Found by:** an independent model that tested clients.
- **How it showed:** `ElementIdStrategy(idPropertyKey: '${file:UTF-8:/PATH}')` with `explain()` gave a `read` user the content of the file.
- **Cause:** Options reached TinkerPop in a Commons Configuration object, whose typed getters expand `${...}` by default.
- **Fix:** One function creates every such configuration, without an interpolator.
- **Cost:** None.
- **Test:** `TraversalBuilderTest.takesStrategyOptionsLiterally`.
