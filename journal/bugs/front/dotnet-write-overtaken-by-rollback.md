# A write of .NET committed although its rollback had succeeded

Found by an independent model that tested the real .NET driver, 3.8.1.

**Symptom.** A large write was cancelled, `RollbackAsync()` succeeded, and the retry on the same transaction source stored both attempts, 3 of 3 times.

**Cause.** The rollback took another pooled connection, and overtook the write while that was read and decoded. This driver keeps its session after a
rollback, so the write began or joined the retry's transaction.

**Fix.** `RecentRollbacks` refuses a write whose first byte was read before the response to a rollback on another connection. No retry can be that early. With the driver, the
retry then failed as `RETRYABLE:` and stored nothing, 3 of 3 times.

**Cost.** Up to 16,384 small entries per lane.

**Open, without a fix.** A write that reaches the server only after that response [has the same bytes as the retry's](delayed-script-committed-by-itself-after-its-transaction-was-rolled.md). The fence for scripts would not help, because the
retry's own request uses up its one refusal. A new `g.Tx()` for each attempt is safe. `KnownDriverIssuesTest.commitsNoBytecodeOfDotNetThatTheNetworkDelayedPastItsRollback` is expected to fail.

**Test.** `TransactionSessionTest.commitsNoBytecodeThatWasStillArrivingAtTheRollback`.

**Replaced** by the [session binding](../../decisions/session-binding.md), which also closes the open case.
