# Some results ended a Go or Node.js process

Found by an independent model that tested the real Go and JavaScript drivers.

**Symptom.** A set of two lists or maps made the Go driver panic in its own goroutine, and it read the byte -5 as 251. The result of `subgraph()`
was an uncaught exception in JavaScript 3.8.1, which also read the year 50 as 1950.

**Cause.** The Go driver compares the items of a set with `==`, and its byte is unsigned. The JavaScript driver has no reader for a graph.

**Fix.** `GoValues` sends such a set as a list, and a negative byte as a short. A graph is refused for JavaScript. The finder's programs pass.
JavaScript gets a date before the year 100 as a `Date`, as 3.7 does.

**Cost.** Go gets other types for those values.

**Tests.** `DriverValuesTest.sendsGoNoValueThatItMisreadsOrCannotCompare`, `refusesASubgraphForJavaScript` and
`sendsJavaScriptADateOfTheFirstCenturyAsAnInstant`.
