# Under SubgraphStrategy, an adding step with a computed key stored one empty element

Found by a model tester of this release's changes (t-last-1). A regression of the [ordered adding step](../../decisions/ordered-properties-of-a-new-element.md); no release has it.

- **How it showed:** `withStrategies(SubgraphStrategy(vertices:has('active',true))).inject('a','b','c').addV().property(identity(),1).property('active',true)` succeeded, and stored one vertex without properties.
- **Cause:** The strategy puts its filter after the adding step, which is inside a child of `OrderedAddStep`. The filter ran before the writes, and the empty child's exception read as the end of the input.
- **Fix:** The step runs that child up to its first filter, applies all writes, and then runs the rest. An element that fails is skipped.
- **Rejected:** Moving the filter out of the child needs a strategy on every traversal source, since the traversal is locked when it runs.
- **Difference from 0.4.0:** An unfolded step that precedes such a write also runs for an element outside the subgraph.
- **Test:** `FoldedPropertiesTest.writesEveryPropertyBeforeTheFilterOfASubgraph`.
