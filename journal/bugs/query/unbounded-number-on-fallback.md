# The fallback had no limit on the digits of a computed number

- **Found by:** an independent model that tested queries.
- **How it showed:** A loop that squared its sack ran for 30 s, and other fallback reads of the lane timed out.
- **Cause:** Only the executor checked the digits, and a multiplication cannot be interrupted.
- **Fix:** The check is in `Reducer`, which both paths use for sacks, folds and side effects.
- **Cost:** None.
- **Test:** `TraversalBuilderTest.limitsTheDigitsOfAComputedNumber`.
