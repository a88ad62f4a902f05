# A test took a partial message for a response

**Found by** a run of `bin/test` at a load average of 200.

**How it showed.** `TransactionSessionTest.failsTheCloseOfADriverThatMayIgnoreAFailedCommit` got `OK` for a commit that had to conflict, with Python's user agent.

**Cause.** In the test. For Python, a response that takes 50 ms or more is sent as a partial message and a final one. `WebSocketProbe` counted each
message as a response, so the end of the slow write was taken for the response to the commit. This was derived from the code; the failed run kept no frames.

**Fix.** The probe skips partial messages. That is stricter: before, a response that failed after a partial message counted as `OK`.

**Cost.** None.
