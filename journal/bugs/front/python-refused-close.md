# Python's `commit()` over HTTP returned after a password change

Found by an independent model that tested the clients.

**Symptom.** The commit and the `close` both got status 401, `tx.commit()` returned, and nothing was applied.

**Cause.** The refusal had the id of the `close`, and the driver ignores such an error.

**Fix.** Every HTTP refusal of a `close` from a driver that may ignore it has a text in place of the request id, so the
driver raises a `KeyError` that quotes it. The text starts with `UNKNOWN_OUTCOME:`, since the commit may have succeeded just
before.

**Cost.** None.

**Test.** `AccessTest.refusesPythonsHttpCloseWithAnIdThatMakesItRaise`. The real driver was not run.
