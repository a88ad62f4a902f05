# A later `property()` after `addV()` lost to an earlier one

- **Found by:** the model that tested clients during the work on 0.5.0, with a differential fuzzer.
- **How it showed:** With a computed key, the earlier value was stored for a set of key names that differed between front servers. `property(single, k, a).property(k, b)` always stored `a`. A check of the fix showed that `list` and `set` were ignored with a computed key, so that only one value stayed.
- **Cause:** TinkerPop folds such steps into a hash map of the adding step, and moves them ahead of those that it does not fold.
- **Fix:** `FoldedProperties` writes a folded step that may repeat an earlier key a second time, at its own position, with the operands that the adding step has computed. A computed key with `list` or `set` is written only there. Not folding would have changed the input of those operands, and an ordered map would not have covered the unfolded steps.
- **Cost:** A second write to the transaction's buffer for such a step.
- **Test:** `QuerySemanticsTest`, case "The last value of a key wins after addV() and addE()".

This fix [had bugs of its own](folded-property-stores-value-of-other-row.md), and `OrderedAddStep` has replaced it.
