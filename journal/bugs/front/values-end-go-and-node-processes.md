# Some results ended a Go or Node.js process

Found by an independent model that tested the real Go and JavaScript drivers.

**Symptom.** A set of two lists or maps made the Go driver panic in its own goroutine, and it read the byte -5 as 251. The result of `subgraph()`
was an uncaught exception in JavaScript 3.8.1, which also read the year 50 as 1950.

**Cause.** The Go driver compares the items of a set with `==`, and its byte is unsigned. The JavaScript driver has no reader for a graph.

**Fix.** `GoValues` sends such a set as a list. A graph is refused for JavaScript. The finder's programs pass.
JavaScript gets a date before the year 100 as a `Date`, as 3.7 does.

**Cost.** Go gets other types for those values.

**Sending a negative byte as a short was undone.** A second independent model found that it changed what Go itself had written: `uint8(200)` returned as -56, also from data of 0.2.0.
Widening such a byte on write would change its type, and no longer match the stored ones. It is therefore [refused](unsigned-byte-compared-as-negative.md).

**That model also found** that `tree()`, `subgraph()` or a token that Go lacks closed the shared connection, which failed unrelated writes. They are now converted or refused. And a
`big.Int` or `BigDecimal` of zero was refused, because the driver encodes it in no bytes, which the decoder now accepts.

**Tests.** `DriverValuesTest.sendsGoNoValueThatItMisreadsOrCannotCompare`, `sendsGoNoTypeForWhichItClosesItsConnection`, `readsTheZeroThatGoEncodesInNoBytes`, `refusesASubgraphForJavaScript` and
`sendsJavaScriptADateOfTheFirstCenturyAsAnInstant`.
