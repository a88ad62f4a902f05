# Python's `commit()` returned after a failed commit that outlasted `read_timeout`

Found by an independent model that tested the clients.

**Symptom.** `tx.commit()` returned normally, and nothing was applied.

**Cause.** The driver drops the timeout, sends `close`, reads the commit's plain error as the response to it, and ignores
that. Only the response to the `close` was unreadable.

**Fix.** Over a WebSocket, the error of a Python driver's commit is unreadable too, so it raises wherever it is read. A
WebSocket with aiohttp's own user agent now counts as that driver.

**Cost.** Code that submits the commit's bytecode itself gets a `KeyError` with the message instead of a
`GremlinServerError`.

**Test.** `TransactionSessionTest.failsTheCloseOfADriverThatMayIgnoreAFailedCommit`. The real driver was not run; its source
was read.
