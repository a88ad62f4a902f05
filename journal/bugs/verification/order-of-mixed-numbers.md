# Pages of a sort over mixed number types overlapped

- **Found by:** two independent models, which tested the storage engine and followed other testers' leads.
- **How it showed:** With `19.99f`, `19.99d` and `19.99m`, pages repeated some elements and omitted others, or failed with "Comparison method violates
  its general contract".
- **Cause:** TinkerPop's order rounds, and is not transitive. Storage refined it, an index sorted by `doubleValue()`, and the front server sorted
  their selections again with the original.
- **Fix:** `GremlinValues.toSortKey` widens each number, also inside collections, to a form that compares exactly and agrees with a `double` index.
  Both paths and storage use it. The validation of an edge range covers what either a sort or a filter can select.
- **Cost:** Numbers that are equal only after rounding are no longer tied in a sort.
- **Test:** `GremlinValuesTest.ordersNumbersOfAllTypesTransitively`, `TieOrderTest.pagesThroughNumbersThatAreEqualAfterRounding`.
