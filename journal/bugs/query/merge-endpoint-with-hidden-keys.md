# An endpoint of mergeE() with `~id` or `~label` depended on the engine

- **Symptom.** `option(Merge.outV, ['~id': 'a4'])` was resolved by the fallback, as by TinkerGraph, and was unresolved on the executor.
- **Cause.** TinkerPop turns each string key into `has(key, value)`, where those two names are the id and the label. The executor searched for properties of these names.
- **Fix.** `MergeEndpoints.createSearch` replaces both by their tokens for both engines. It refuses other hidden keys, and a token that is given twice.
- **Tests.** `QuerySemanticsTest.resolvesAnEndpointOfMergeEByTheHiddenKeysOfItsIdAndLabel` and two rows of `refusesAnEndpointOfMergeEThatNamesNoVertex` failed before.
