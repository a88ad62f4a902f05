# Some result types terminated a Node.js process

Found by an independent model that tested the clients.

**Symptom.** With GraphBinary, a `BigDecimal`, a `Duration`, a character, `tree()` or `profile()` made the driver throw in
its socket listener. It read the byte -5 as 251.

**Cause.** The driver lacks these types, and the server passed them on.

**Fix.** `JavaScriptValues` sends that driver text, lists and maps instead, and a byte as a short.

**Cost.** None.

**Test.** `DriverValuesTest.sendsJavaScriptOnlyGraphBinaryTypesThatItReads`.

A later independent model found that a date beyond the year 275760 ended the process too. Over GraphBinary it now fails as `INVALID_REQUEST:`, which
`DriverValuesTest.sendsJavaScriptNoDateBeyondItsRange` tests.
