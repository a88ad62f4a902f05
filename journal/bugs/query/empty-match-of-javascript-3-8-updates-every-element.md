# An empty match from JavaScript 3.8 over GraphBinary still updated every element

- **Found by:** the model that tested the query fixes of 0.5.0.
- **How it showed:** With driver 3.8.2 and no options, `mergeV(match).option(onMatch, ...)` overwrote all vertices if `match` was `{}`, a `Promise` without `await`, or an object with only getters.
- **Cause:** The [first fix](empty-match-updates-every-element.md) refused only a map that may have been a `Set`, which this driver and format never send.
- **Fix:** `DriverArgumentCheck` marks an empty match in the bytecode of every JavaScript driver. The same rule for all drivers would fail the Gherkin scenarios that send `mergeV([:]).option(onMatch, ...)` as bytecode, so the others keep TinkerPop's meaning.
- **Cost:** No JavaScript driver can send a deliberately empty match as bytecode.
- **Test:** `DriverArgumentCheckTest.refusesAnEmptyMatchInTheBytecodeOfEveryJavaScriptDriver`.
