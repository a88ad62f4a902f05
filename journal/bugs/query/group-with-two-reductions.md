# `group().by(k).by(sum().fold())` differed between the paths

- **Found by:** the fuzzers of the model that tested queries, when they ran again after the fixes.
- **How it showed:** A key without values had an empty list on the executor, and was absent on the fallback and TinkerGraph.
- **Cause:** TinkerPop adds a key only if the first barrier of the value has a state.
- **Fix:** Such a value selects the fallback.
- **Cost:** That query runs on the fallback.
- **Test:** `QuerySemanticsTest`, case "A key without input".
