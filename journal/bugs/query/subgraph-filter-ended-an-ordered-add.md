# Under SubgraphStrategy, an adding step with a computed key stored one empty element

Found by a model tester of this release's changes (t-last-1). A regression of the [ordered adding step](../../decisions/ordered-properties-of-a-new-element.md); no release has it.

- **How it showed:** `withStrategies(SubgraphStrategy(vertices:has('active',true))).inject('a','b','c').addV().property(identity(),1).property('active',true)` succeeded, and stored one vertex without properties.
- **Cause:** The strategy puts its filter after the adding step, which is inside a child of `OrderedAddStep`. The filter ran before the writes, and the empty child's exception read as the end of the input.
- **Fix:** The step runs that child up to its first filter, applies all writes, and then runs the rest. An element that fails is skipped.
- **Rejected:** Moving the filter out of the child needs a strategy on every traversal source, since the traversal is locked when it runs.
- **The fix was not enough:** TinkerPop filters before the unfolded steps. A second model tester moved the element out of the subgraph with one, and the later writes were omitted (32 of 1,176 enumerated requests).
  No position of the filter keeps both TinkerPop's result and the written order, so a request is refused if such an element fails the filter. The message names the order that works.
- **Test:** `FoldedPropertiesTest.writesEveryPropertyBeforeTheFilterOfASubgraph` and `refusesAnElementThatAnUnfoldedStepMayHaveMovedOutOfTheSubgraph`.
