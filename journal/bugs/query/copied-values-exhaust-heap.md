# Copying a list value for each traverser exhausted the heap

- **Found by:** an independent model that rechecked the query fixes.
- **How it showed:** 10,000 traversers that each read one list of 50,000 integers caused an `OutOfMemoryError`.
- **Cause:** The first fix for `sack(addAll)` copied a collection at every read, and charged no memory.
- **Fix:** Reads share the value, and `addAll` copies its left operand once. A write of a large collection reaches the transaction and its limit at
  once.
- **Cost:** None beyond the first fix.
- **Test:** `QuerySemanticsTest.sharesOneLargeValueAmongManyTraversers`.
