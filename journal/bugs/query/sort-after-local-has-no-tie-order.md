# Pages after `V(id).local(...)` overlapped

- **Found by:** the model that tested the planner's rules of 0.4.0 (rules-4).
- **How it showed:** `V(m).local(inE()).order().by(day)` had one order of ties with `limit(10)`, and another with `skip(10)`.
- **Cause:** `TieBreakerInserter` kept the list of ids a sequence although the child moved, and the inlined read then supplied the stored order only before a limit.
- **Fix:** The output of `local`, `flatMap`, `union`, `coalesce`, `repeat` and a `choose` with two branches is a sequence only if that of a child is. A child that ends with `limit(1)` keeps the order of its inputs.
- **Cost:** Ties after such a step have the fixed order instead of that of arrival.
- **Test:** `QuerySemanticsTest`, case "The order of ties".
