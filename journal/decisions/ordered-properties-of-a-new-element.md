# The order of `property()` steps after `addV()` and `addE()`

TinkerPop folds most of these steps into a hash map of the adding step. Their operands then take the input of that step, which programs rely on,
but their [order and cardinality are lost](../bugs/query/folded-property-loses-to-earlier-one.md). The steps that it does not fold take the new element as input, and may stand between the others.

| Option | Verdict |
| --- | --- |
| Fold nothing | Rejected. `property('k', identity())` would get the new element, and `V().count()` would count it |
| An ordered map in the adding step | Rejected. It has no cardinalities, and does not order the unfolded steps |
| Capture the operands in the adding step, and write them again later | Built first, and replaced. The steps shared mutable operands, which [kept the value of another row](../bugs/query/folded-property-stores-value-of-other-row.md) when a strategy moved the capture: 57 of 1,500 random chains were wrong |
| Subclasses of the adding steps | Rejected. There are four, each with a placeholder and private parameters |
| One step that has the operands, the adding step and the unfolded steps as children | **Chosen.** Values live in local variables, and strategies still find the adding step. None of 5,000 random chains is wrong |

Only a chain with a computed or repeated key gets `OrderedAddStep`, and the executor runs neither. A computed key that yields `T.id` or `T.label` must reach the adding step,
so that row runs a copy of it. The cost in time was not measured.

At first, a literal key after a computed one escaped `ReservedKeysVerificationStrategy`. Such a key now also stays in the adding step, with the value null.
