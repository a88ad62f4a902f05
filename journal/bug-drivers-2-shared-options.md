# JavaScript writes took another request's idempotency key

Found by an independent model that tested the stock drivers.

**Symptom.** On a source with any option, 10 increments with their own keys were acknowledged, and the counter was 1.

**Cause.** The driver's `with_()` changes an existing `OptionsStrategy` in place. Python's source has the same code.

**Fix.** The server cannot tell such writes from resends, but it sees the precondition. It refuses a write of these drivers
whose key, or else whose isolation level, is not its first option.

**Cost.** A program that sets another option first must swap the calls. Go and .NET are not checked.

**Test.** `TransactionSessionTest.refusesAnOptionThatTheDriverSharesWithOtherRequests`.
