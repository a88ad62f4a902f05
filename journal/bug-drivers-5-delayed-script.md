# A delayed script committed by itself after its transaction was rolled back

Found by an independent model that tested the stock drivers.

**Symptom.** The credit waited at a paused front server, and was stored without the debit.

**Cause.** The rollback removed the session's claim, so the script looked like one outside a transaction.

**Fix.** The protocol has no sequence numbers, so only the rollback's own connection orders a script after it.
`RollbackFence` refuses a write on another connection as retryable, until one is sent a second time.

**Cost.** One more commit for such a rollback, one more read per write that commits by itself in a session, and one retry for
a client with a pool.

**The next transaction.** A write or a commit on another connection than the `begin()` checks the fence too, and a `begin()` that replaces a transaction
sets it. The refusal ends the transaction and lifts the fence for its retry.

**Open.** A second script that is delayed into that retry is admitted. Its messages equal those of a client with a pool, so refusing it would keep such a client
from ever committing. `KnownQueryIssuesTest.keepsASecondDelayedScriptOutOfTheRetriedTransaction` is expected to fail.

**Test.** `TransactionSessionTest.commitsNoScriptThatARollbackMayHaveOvertaken` and `keepsADelayedScriptOutOfTheNextTransactionAndAdmitsTheRetry`.
