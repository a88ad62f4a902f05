# The Go driver hides a missing login, and every error of `HasNext()`

Found by an independent model that tested the real Go driver, 3.8.1. **Both are open.**

**Symptom.** Without credentials, 17 of 20 writes returned no error, and none was stored. `HasNext()` returned `false` and no error for a
search that had failed as `RETRYABLE`.

**Cause.** For a challenge that it cannot answer, the driver closes the result set before it sets the error. `HasNext()` never reads the error, nor does `Next()` up to 3.7.7.

**Why the server has no fix.** A client with `BasicAuthInfo` sends the same handshake and first request as one without credentials, and
answers only that challenge. Any response that the second reports as an error also fails the first. Requiring `HeaderAuthInfo` would
break every Go program that follows the manual. Refusing an address after an unanswered challenge would let anyone behind the same load balancer lock the
others out. For `HasNext()`, the request does not name the terminal method, and a response can only make it true or false.

**Test.** `AccessTest.refusesAGoDriverWithoutCredentials` and `KnownDriverIssuesTest.letsHasNextOfGoTellAFailedRequestFromOneWithoutResults` imitate the driver,
and are expected to fail.
