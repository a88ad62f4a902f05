# A user who was demoted to `read` committed an open transaction

Found by an independent model that followed the leads of other testers.

**Symptom.** After the demotion, `g.tx().commit()` over HTTP or a new WebSocket applied the earlier writes.

**Cause.** The role was checked only for requests with a mutating step, and a session belongs to a name, not to a login.

**Fix.** A transaction keeps the login that began it. Once that user is removed or has another role or password, the next
request gets status 403 and ends the transaction.

**Cost.** A password change also ends the open transactions of that user.

**Test.** `AccessTest.endsTheOpenTransactionOfADemotedUser`.
