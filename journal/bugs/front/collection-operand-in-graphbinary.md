# GraphBinary loses the collection type of a predicate's operand

- **Found by:** the differential test of release 0.2.0.
- **How it showed:** From the Java driver, `eq(set)` compares with a list, `eq([0])` with `0`, and `within([set])` with the members of the set.
- **Cause:** TinkerPop 3.8.1's `PSerializer.writeValue` writes the predicate's name, a count and the items of a collection operand, or a count of 1
  and any other operand.
- **Fix:** None is possible on the server. By that code, `eq([0])`, `eq({0})` and `eq(0)` are the same bytes, and so are `eq({1,2})` and `eq([1,2])`.
  Refusing those bytes would refuse every comparison. A script, or `has(key, set)`, keeps the type.
- **Test:** `DifferentialTest.comparesSetOperandsLikeTinkerGraph` shows that a script compares correctly.
