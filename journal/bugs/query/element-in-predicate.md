# An element inside a predicate equalled nothing

- **Found by:** an independent model that tested clients.
- **How it showed:** `outE().is(neq(edge)).drop()` also dropped `edge`.
- **Cause:** The executor accepted any predicate, and compared its own classes of elements with those that the driver sent.
- **Fix:** A predicate with an operand that is not a literal selects the fallback, as a bare element already did.
- **Cost:** Such queries run on the fallback.
- **Test:** `QuerySemanticsTest.comparesWithElementsThatTheClientSends`.
