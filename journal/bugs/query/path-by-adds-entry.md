# The executor's `path().by()` added two entries to the path

- **Found by:** an independent model that tested queries.
- **How it showed:** `out().path().by(id).path().count(local)` was 4 instead of 3.
- **Cause:** The step is two plan nodes, and each extended the path.
- **Fix:** Unless it ends the statement, the two nodes are the operand of one.
- **Cost:** One child plan per batch.
- **Test:** `QuerySemanticsTest`, cases "path().by() is one step".
