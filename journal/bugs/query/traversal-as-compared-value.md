# A traversal as the value of `is()` or `hasId()` equalled nothing

- **Found by:** an independent model that followed the leads of other testers.
- **How it showed:** `not(has('account','score',select('x'))).drop()` dropped every vertex.
- **Cause:** Only the script parser refused a traversal, and only inside an explicit predicate. TinkerPop compares with the traversal object.
- **Fix:** The check of every request refuses one in `V`, `E`, `is`, `has`, `hasId`, `hasValue` and any predicate. `has(key, traversal)` of TinkerPop 3.7 stays, unless the traversal only fetches a value,
  as `select('x')` does. `withSideEffect()` and `withSack()` take none either.
- **Cost:** None.
- **Test:** `StepArgumentsTest`.
