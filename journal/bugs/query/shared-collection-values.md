# One request's `sack(addAll)` was committed by another's write

- **Found by:** an independent model that tested concurrent writes.
- **How it showed:** A list property got items that no request wrote, when a request that only returned a union of lists shared a batch with a writer.
- **Cause:** The fallback handed TinkerPop's steps the collections of the transaction's cache and write set, and `addAll` modifies its left operand.
- **Fix:** `addAll` modifies only its own copy, and a write copies a collection or a map. A side effect that grows after the write no
  longer changes the written value either.
- **Cost:** One copy per write of such a value.
- **Test:** `QuerySemanticsTest`, cases "A step that modifies a collection".
