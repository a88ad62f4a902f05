# A saved property id of 0.3.0 matched nothing outside hasId()

- **Symptom.** After the [change of ids](../../decisions/vertex-property-ids-are-strings.md), `properties().id().is(saved)` had no result, and
  `properties().where(id().is(neq(saved))).drop()` also dropped the property that it was to keep. Only `hasId()` refused the number.
- **Cause.** The check was in the container of `hasId()`, but an id can be compared by any step.
- **Fix.** `FormerPropertyIdCheck` runs wherever the id of a vertex property is read, and tests its former number against all numbers in the request, and all strings of digits, which `hasId()` matched too. It replaces the check in `hasId()`.
  An unrelated number is refused with a probability of 2^-53 for each property.
- **What remains.** A former id that the graph stores as a value, or that a client compares, matches nothing.
- **Test.** `QuerySemanticsTest.distinguishesThePropertiesOfVerticesWhoseIdAndKeyAreSwapped` has eight more spellings, and failed before.
