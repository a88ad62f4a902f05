# A commit stored the rest of a transaction after a refusal that bypassed its session

Found by a model tester (0.4.0-clients-4 and -9).

- **How it showed:** Of 300 concurrent writes in JavaScript's `g.tx()`, 44 were refused before the login, and `commit()` stored 256. At the connection limit, the resend of a stored commit was `RETRYABLE:`.
- **Cause:** Five refusals never reached the session: over 256 held requests, a truncated message, a failed password verification, a changed user, and the connection limit. Refusals of undecoded messages ignored `CommitTracker`.
- **Fix:** All go through `SessionDispatcher.refuseMessage`, which ends the transaction and turns the error into an unknown outcome if a commit may be stored. A connection past the limit is authenticated and read for that.
  Refusals before a login are applied at the login, in the order of their messages. The limit of 256 is gone. Without any login, a `RETRYABLE:` for a message that names a commit becomes `UNKNOWN_OUTCOME:`.
- **A truncated message** rarely has its session id in its first 4 KiB. It then counts once against each session that the connection uses until its next rollback. Keeping that mark for good would fail every new
  session of a pooled connection. Searching the discarded bytes would give a client without a login the processor time for it.
- **What remains:** A client that rolls back another session first, or whose refused connection never logs in, could still commit the rest if it ignored the error. [A later rule](../../decisions/unknown-session-and-key.md) fixed the first.
- **Cost:** A refusal at the connection limit verifies the password, and may update a session's claim.
- **Tests:** `AccessTest.commitsEveryWriteThatWaitedForTheLogin` and `commitsNothingAfterARefusalBeforeTheLogin`; `QueryLimitsTest.endsTheTransactionOfARequestPastTheConnectionLimitAndDoubtsAResentCommit`.

## The tester's leads

| Lead | Result |
| --- | --- |
| After a commit that timed out and then succeeded, the next request is `RETRYABLE:` | True by the code: `Session.runRequest` recorded that code for any late success. It now records the code that the client got. `LateCommitTest` shows it in the simulator |
| Writes that a removed user has queued in a session still run | Reproduced by `AccessTest.runsNoWriteThatADemotedUserHasQueuedInASession`. Each request now checks its login at its turn |
| A CORS preflight overtakes pipelined responses | Not changed: browsers do not pipeline, and no other client sends a preflight |
