# A labeled null failed on the fallback, and a null in a path equaled zero

- **Found by:** an independent model that tested clients and queries, and one that read TinkerPop's source for another fix.
- **How it showed:** `g.V().as('a').constant(null).limit(50).as('b')` was refused with the text of a `NullPointerException`. On the fallback,
  `inject(null, 0).constant(1).barrier().path()` returned the first path twice. `inject(0, null).constant(1).path().dedup()` returned one path on both engines.
- **Cause:** TinkerPop's traversers for labeled paths call `equals` on their value. `equals` of `ImmutablePath` and `MutablePath` takes its own null for any
  value, so only the hash codes separate two such paths, and those are equal for null, `0` and `''`.
- **Fix:** Every path that is a value is an `ExactPath`, and the fallback's traversers with a path are `PathTraverser`s. The
  [decision](../../decisions/path-equality.md) has the other options.
- **Test:** `QuerySemanticsTest`, cases "In a path, null equals only null" and "A step label on null", `returnsAGroupForEachOfTwoPathsWithNullAndZero` and
  `keepsPathsOfTheClientWithNullAndZeroApart`; `EquivalentFormGenerator` in the differential test.

The first model also found that `aggregate()` reorders a list of values, as it does in TinkerGraph. The manual named only `barrier()`, and now names both.
