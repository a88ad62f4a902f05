# A recreated edge was committed with the properties of the dropped one

- **Found by:** an independent model that tested concurrent writes.
- **How it showed:** A request updated an edge, dropped its vertex, added both again with their ids, and set a property. The old properties were
  stored.
- **Cause:** The executor keeps the current version of a changed edge by its key, and dropping a vertex did not remove that entry.
- **Fix:** The entries end with their statement. A statement that drops elements and also adds one with a supplied id runs on the fallback, which has
  one object per element. There, a new edge now keeps the objects of its two vertices.
- **Cost:** Such a statement runs on the fallback.
- **Test:** `QuerySemanticsTest`, cases "A dropped element".
