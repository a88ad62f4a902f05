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
up to 5 s for it. If the front server cannot reach storage in that time, or has 256 refusals pending on the lane, it
sends the error, and retries the mark every 100 ms for 2 minutes, 64 sessions at a time. A late mark can end a later transaction of the session once.

**Test.** `TransactionSessionTest.commitsNothingAfterARefusedRequest` and
`commitsNothingAfterARequestHasTimedOutAtAnotherFrontServer`; `SessionOutageTest` for the retry.

**Open, without a fix.** A client that ignores such an error can commit at the front server that holds the transaction before the mark is stored, or if the other one has died.
If that one reaches no node, the first has received the same messages as if the request had never been sent, and must commit. A direct message between front servers would
only move the cut. Withholding the error would make the first request of every `g.tx()` hang through an outage, since it looks like a later one of a transaction elsewhere. It would not help either: the client then
gets its own timeout, and can ignore that. `verification/known-issues/commit_after_unrecorded_refusal.py` is expected to fail.
