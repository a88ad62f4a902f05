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

**Several scripts on one connection.** The second delayed script passed for the retry, and an identical one committed by itself. `RefusalBarrier` sends a ping ahead of
the refusal on a WebSocket. A client that sends again has read the refusal and so the ping, and the session's writes before the pong are refused too. A client that never sends a pong, against
RFC 6455, needs a new session or connection after such a refusal. The Python driver gets no such ping.

**Open, without a fix.** A script that is delayed into the retry on a third connection, or over HTTP, is admitted. Take a client with a pool that sends `begin()` and
`rollback()` on one connection and its write on another. Whether it sent the write before the last rollback or after the last begin, the server reads the same bytes in the same order.
Only a response that the client has provably read on the write's connection after that begin could separate the two, and HTTP has no unrequested message. A ping on every
connection at each begin fails too: a blocking client reads it only after it has sent its write. So a rule that always refuses the first order never lets the second commit.
An HTTP client that abandons a request closes its connection, which ends the transaction. Each `g.tx()` of a driver has a new session.
`KnownQueryIssuesTest.keepsAScriptDelayedOnAThirdConnectionOutOfTheRetriedTransaction` is expected to fail.

**Test.** `TransactionSessionTest.commitsNoScriptThatARollbackMayHaveOvertaken`, `keepsADelayedScriptOutOfTheNextTransactionAndAdmitsTheRetry` and
`admitsNoScriptThatWasSentBeforeTheRefusalOfAnEarlierOne`.

**Replaced** by the [session binding](../../decisions/session-binding.md), which also closes the open case.
