# `min(local)` and `max(local)` followed the order of the list

- **Found by:** the model that checked release 0.4.0 (K32).
- **How it showed:** Over equal zeros or dates, the sign or the offset was that of the first item.
- **Cause:** They reduced with the operator, which keeps its left operand on a tie.
- **Fix:** They select the item as `min()` and `max()` do, and then promote a number to the widest type.
- **Cost:** A second pass over a list of numbers.
- **Test:** `ExtremumTest.reducesAListToOneRepresentationInAnyOrder`.

The first fix passed the items themselves to the second pass, and failed on the summaries that storage returns for `outE().values(k).fold()`. `DifferentialTest` showed that.

A tester of that fix suspected that three numbers of mixed types still depend on their order. They did: the minimum of `[1e30f, 9007199254740993L, 1, 1]` was a float or a double, because each promotion may round. The second pass now takes the types in a fixed order; see `ExtremumTest.promotesTheExtremumOfMixedNumbersAlikeInAnyOrder`.
