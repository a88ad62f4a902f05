# A delayed script committed by itself after its transaction was rolled back

Found by an independent model that tested the stock drivers.

**Symptom.** The credit waited at a paused front server, and was stored without the debit.

**Cause.** The rollback removed the session's claim, so the script looked like one outside a transaction.

**Fix.** The protocol has no sequence numbers, so only the rollback's own connection orders a script after it.
`RollbackFence` refuses a write on another connection as retryable, until one is sent a second time.

**Cost.** One more commit for such a rollback, one more read per write that commits by itself in a session, and one retry for
a client with a pool. A script that is delayed beyond that retry, or into the next transaction on the same front server, is
still not recognized.

**Test.** `TransactionSessionTest.commitsNoScriptThatARollbackMayHaveOvertaken`.
