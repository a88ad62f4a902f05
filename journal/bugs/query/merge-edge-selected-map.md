# Each engine refused one kind of endpoint of mergeE()

- **Found by:** an independent model that tested fixes of driver input.
- **How it showed:** `option(Merge.outV, select('payer'))` failed on the executor if the selection was a map, and on the fallback if it was an id.
- **Cause:** The executor assumed a vertex or an id when it compiled. TinkerPop's step takes a vertex or a map.
- **Fix:** Both resolve a vertex, an id or a map at run time: `MergeSearch` and `EndpointRewriter`. The executor now takes any traversal as the option.
- **Found by reading TinkerPop's step:** For a map without a match it throws `NoSuchElementException`, which its callers take for the end of the results. It also ignores a null `T.id` and keys of other
  types, and so joins an arbitrary vertex. Both engines now refuse these.
- **Found by trying the fix:** On the fallback, `explain()` failed for any endpoint option, in 0.3.0 too. It applies strategies to clones, and TinkerPop's placeholder of the step does not clone
  those options. `TraversalBuilder` now replaces the placeholder first; `QuerySemanticsTest.pushesDown` has a case.
- **Failed attempt:** Using the fallback unless the selection is a label of vertices. It would have broken batches of ids, which the fallback refused.
- **Test:** `QuerySemanticsTest`, case "An endpoint option of mergeE()" and `refusesAnEndpointOfMergeEThatNamesNoVertex`; `EquivalentFormGenerator` in the differential test.
