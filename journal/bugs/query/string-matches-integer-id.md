# On the fallback, `hasId('5')` matched the id 5

- **Found by:** an independent model that tested queries.
- **How it showed:** `or(hasId('5'), has('closed')).drop()` dropped both vertex `'5'` and vertex 5.
- **Cause:** The strict comparison was installed in the `else` branch of a test for placeholder steps. In TinkerPop 3.8.1, every `has()` step passes
  that test.
- **Fix:** The two rewrites are independent.
- **Cost:** None.
- **Test:** `QuerySemanticsTest`, cases "5 and '5'".
