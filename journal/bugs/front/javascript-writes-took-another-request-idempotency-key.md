# JavaScript writes took another request's idempotency key

Found by an independent model that tested the stock drivers.

**Symptom.** On a source with any option, 10 increments with their own keys were acknowledged, and the counter was 1.

**Cause.** The driver's `with_()` changes an existing `OptionsStrategy` in place. Python's source has the same code.

**Fix.** The server cannot tell such writes from resends, but it sees the precondition. It refuses a write of these drivers
whose key, or else whose isolation level, is not its first option.

A second independent model found the same fault with the real Go driver: 5 payments were acknowledged and 1 stored, and 50 of 50 write skews
committed. .NET has the same line, and gets the same check. Go's map has no order, so there the option must be alone in its strategy.

**Cost.** A program that sets another option first must swap the calls. A Go program that combines options must use `WithStrategies()`.
The .NET driver was only read. Setting an option again on a source that has it cannot be seen, and is only documented.

**Test.** `TransactionSessionTest.refusesAnOptionThatTheDriverSharesWithOtherRequests`, and
`DriverArgumentCheckTest.refusesAnOptionThatGoOrDotNetMayShareWithOtherRequests`.
