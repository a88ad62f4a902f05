# A failed commit raised `KeyError` in Python's asynchronous driver

**Symptom.** Driver 3.8.3 adds an asynchronous client, which reads the response to `commit()`. It raised a `KeyError`, or a `ValueError` over GraphSON, in place of a `GremlinServerError`.

**Cause.** The error of a Python commit was [unreadable on purpose](python-read-timeout.md): after a read timeout, the synchronous driver takes it for the response to its `close`, and ignores a `GremlinServerError` there.
Both drivers send the same user agent and the same requests, so the server cannot tell them apart.

**Options.**

| Error of the commit | Asynchronous driver | Synchronous driver after a read timeout |
| --- | --- | --- |
| Plain | `GremlinServerError` | **Returns normally** |
| Plain, after a pong | `GremlinServerError` | **Returns normally** if the timeout falls between the pong and the error |
| Unreadable, as before | `KeyError` | `KeyError` with the message |
| Readable, under a request id of zero | `GremlinServerError`: its protocol class raises for an error with any id | `KeyError` with the id: its protocol class deletes the id from its table before it raises |

**Fix.** The last option, unless a later request of the connection has arrived. That request is the synchronous driver's `close`, so the error is then unreadable as before.
Without a timeout, the synchronous driver still gets the message from the response to its `close`.

**Cost.** The synchronous driver's `KeyError` lacks the message if the error is in transit when the read times out, or if the program submits the commit's bytecode itself.
The fix also relies on that unguarded deletion, which the sources of 3.6.8, 3.7.0, 3.7.4, 3.7.8, 3.8.0 and 3.8.3 have. Check it for each new driver release.

**Tests.** `TransactionSessionTest.failsTheCloseOfADriverThatMayIgnoreAFailedCommit` and `makesTheErrorOfPythonsCommitUnreadableOnceItsCloseHasArrived`.
The real drivers 3.7.4 and 3.8.3 ran by hand against 0.3.0 and the fix, with both serializers, with and without a user agent. The asynchronous one raised `GremlinServerError` in 4 of 4 cases, from 0 of 4.
The synchronous ones raised in all 12, of which 4 had a read timeout behind a relay that delayed the error.
