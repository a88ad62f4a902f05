# A text predicate failed on values that the query excludes

- **Found by:** an independent model that tested queries.
- **How it showed:** `not(hasLabel('card')).has('code',containing('12'))` and `hasId(startingWith('acct-'))` failed with a `ClassCastException` beside
  integers.
- **Cause:** TinkerPop's text predicates throw for other types, and a read evaluates `has()` before the filters that precede it.
- **Fix:** A text predicate is false for another type on both paths, as `regex()` and storage's `startingWith()` already were.
- **Other options:** Keeping such predicates behind their guards would have left the outcome dependent on which index excludes the other types.
- **Cost:** TinkerGraph's error no longer occurs.
- **Test:** `QuerySemanticsTest`, cases "A text predicate rejects".
