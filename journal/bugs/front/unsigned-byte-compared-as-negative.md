# Go's `uint8(200)` compared as -56

**Cause.** GraphBinary's byte is signed. The Go driver, and the .NET driver of 3.7, write an unsigned one into it.

**Fix.** `DriverArgumentCheck` refuses a byte above 127 from those drivers. A list of only bytes is exempt, because Go sends a `[]byte` as one, and reads it back
unchanged. The members of `within()` are numbers, and are not exempt.

**Other options.** Widening the byte on write changes its type, and [returning a negative byte as a short](values-end-go-and-node-processes.md) changed what Go had written.

**Cost.** A program that stored such a byte and only read it back must pass an `int16`. The items of a `[]byte` that a query unfolds are still signed.

**Test.** `DriverArgumentCheckTest.refusesAnUnsignedByteAbove127` failed before. It replaces an expected failure of `KnownDriverIssuesTest`.
