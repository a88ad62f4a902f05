# Reading a vertex with a binary property terminated a Node.js process

Found by an independent model that tested the stock drivers.

**Symptom.** An uncaught exception over GraphBinary.

**Cause.** The driver's reader throws if any byte follows a binary value.

**Fix.** Such a response is refused with the alternatives. Sending Base64 text was not chosen: a program that reads one
binary value would silently get another type.

**Cost.** That driver cannot read such a vertex with its properties over GraphBinary.

**Test.** `DriverValuesTest.sendsJavaScriptABinaryValueOnlyAtTheEndOfAResponse`.
