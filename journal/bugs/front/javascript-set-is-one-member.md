# `without(new Set([...]))` of JavaScript 3.8 excluded nothing

Found by running the stock drivers 3.7.4 and 3.8.2 in both formats.

**Symptom.** Over GraphSON, `has('name', without(new Set(['ann'])))` returned `ann` too, so a `drop()` after it would delete what it should keep.

**Cause.** From 3.8 on, the driver serializes a `Set`, but wraps it in the list of members. Up to 3.7 it arrived as an empty map, which was refused.

**Fix.** `DriverArgumentCheck` refuses a set as the only member, as it does for [.NET](dotnet-decimals-and-sets.md). Unrolling it was not chosen, because `within([set])` has the same bytes.

**Test.** `DriverArgumentCheckTest.refusesASetOfJavaScriptThatArrivesAsOneMember`.
