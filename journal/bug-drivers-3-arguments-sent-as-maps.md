# A JavaScript `Set` or `toLong()` arrived as a map, and `drop()` deleted the excluded vertices

Found by an independent model that tested the stock drivers.

**Symptom.** `has('name', without(new Set(['kept']))).drop()` deleted every vertex, and `toLong(n)` was stored as a map.

**Cause.** The driver has no serializer for these types in some formats, and sends their fields.

**Fix.** `DriverArgumentCheck` refuses these two maps from that driver where they are values. Converting them was not chosen:
the members of the set are lost, and the other map may be meant.

**Cost.** A JavaScript program that means such a map must write it in a script.

**The first fix was too narrow.** A second independent model passed the `Set` in other bindings, `inject()` and `withSideEffect()`. Those are
now all checked, except a binding that a step takes as its map of properties. A request that computes the maps of `mergeV()` or `mergeE()`
may have empty maps inside its input, since rows such as `{onMatch: {}}` are common. A `Set` in such a row, or in `constant()`, is not recognized.

**Test.** `TransactionSessionTest.refusesTheMapsThatJavaScriptSendsForASetOrALong`, and `DriverArgumentCheckTest`.
