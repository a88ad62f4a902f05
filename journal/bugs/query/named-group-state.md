# `select()` of a named group returned internal state

- **Found by:** an independent model that tested queries; the manual listed further cases as a limit.
- **How it showed:** A nested sum came back as `{state: {exactSum: ...}}`. In a child traversal or with a second writer, the steps after the first
  barrier were missing.
- **Cause:** TinkerPop keeps barrier states in the group's map until `cap()`. The correction covered only one writer in the root traversal whose value
  did not end in a reduction.
- **Fix:** `GroupSideEffects` keeps the states apart, and computes the results of changed keys from a copy whenever the map is read. It replaces three
  special cases.
- **Cost:** A group holds both its states and its results.
- **Test:** `QuerySemanticsTest`, cases "A named group holds results".
