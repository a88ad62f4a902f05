# Bytecode was exempt from the checks of a predicate's operands

- **Found by:** an independent model that tested the stock drivers.
- **How it showed:** From JavaScript, `hasId(P.without(__.V('kept').id())).drop()` and `has('score',P.neq(1,3)).drop()` dropped every vertex.
- **Cause:** The checks were in the script parser. A missing binding named `id`, and a vertex in `hasId()`, equalled nothing as well.
- **Fix:** Every request is refused for a traversal in a predicate, a constant as a compared id or value, and several values in a comparison of an id
  or label. An element in `hasId()` stands for its id.
- **Other options:** `has(key, neq(1,3))` is still accepted from a driver. It arrives as `neq([1,3])`, which is a valid comparison with a list value.
- **Cost:** None.
- **Test:** `StepArgumentsTest`.
