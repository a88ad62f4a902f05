# On the fallback, a write that returned its vertex conflicted with writes of other keys

- **Found by:** an independent model that tested concurrent writes.
- **How it showed:** `V(a).property('reasons',[...])` failed as `RETRYABLE` beside a write of `last_seen`.
- **Cause:** Copying the result read the vertex through the accessor that registers all of its properties.
- **Fix:** The copy takes the record directly, as on the executor.
- **Cost:** None.
- **Test:** `QuerySemanticsTest.doesNotValidateThePropertiesOfAReturnedVertex`.
