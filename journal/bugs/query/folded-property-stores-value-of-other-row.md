# A `property()` after `addV()` stored the value of another row

- **Found by:** the model that tested the query fixes of 0.5.0, with random chains of `property()`: 57 of 1,500 stored wrong values.
- **How it showed:** With an infix `or()` in a value, a vertex got the value of the previous row. A computed key that was written twice lost a value. `addE().property(k, 1).property(k, 2)` was still refused.
- **Cause:** The [first fix](folded-property-loses-to-earlier-one.md) appended a step to each operand, which saved its result for a later step. `ConnectiveStrategy` moved that step into one branch, and the adding step evaluated only one of two equal keys.
- **Fix:** One `OrderedAddStep` evaluates the operands, adds the element and applies the writes, all in local variables; see [the decision](../../decisions/ordered-properties-of-a-new-element.md).
- **Cost:** A property with a computed or repeated key is a write of its own to the transaction's buffer. An unfolded step no longer sees such a property if that is written after it.
- **Test:** `FoldedPropertiesTest` compares 5,000 seeded chains with the same chains after `identity()`. `QuerySemanticsTest` has the reported spellings. `ScriptGrammarTest` compares only the bytecode of a script that gets this step.
