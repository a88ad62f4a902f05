# `commit()` applied the rest of a transaction after one of its requests had failed

Found by an independent model that tested the clients.

**Symptom.** A request timed out at another front server, or was refused while it was parsed. The commit then stored the
debit without the credit.

**Cause.** The session's claim was marked as aborted only within the failed request's own deadline, and refusals never
reached the session.

**Fix.** Each failure and refusal is a task of the session. It marks the claim with a deadline of its own, and the error is
sent afterwards. A message that cannot be decoded is searched for its session argument. An HTTP request that is refused from
its headers ends the transactions of its connection.

**Cost.** A syntax error or an overload refusal now ends the transaction. Such an error costs a read or a commit, and waits
up to 5 s for it. If the front server cannot reach storage in that time, or has 256 refusals pending on the lane, only it
knows of the failure.

**Test.** `TransactionSessionTest.commitsNothingAfterARefusedRequest` and
`commitsNothingAfterARequestHasTimedOutAtAnotherFrontServer`.

**Open.** A client that ignores such an error can still commit at the front server that holds the transaction. That server has received the same messages
as if the request had never been sent, so the only remedy is to withhold the error until storage is reachable. That was argued and not built: every request
of a session would then hang through an outage. `verification/known-issues/commit_after_unrecorded_refusal.py` is expected to fail.
