# The executor's `repeat()` lost the order of a local sort

- **Found by:** an independent model that tested queries.
- **How it showed:** `local(outE().order()...).inV().repeat(...).limit(1)` returned the result of the second input.
- **Cause:** A loop takes one input at a time after a sort, but only a sort step of the same traversal counted.
- **Fix:** A sort in a child, in storage or of a list counts too.
- **Cost:** Such a loop reads for one input at a time.
- **Test:** `QuerySemanticsTest`, cases "repeat() keeps the order".
