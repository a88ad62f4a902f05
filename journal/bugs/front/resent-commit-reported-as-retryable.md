# A resent commit failed as retryable although the first was stored

**Symptom.** A client resent a slow `commit()` on a new connection and closed the old one. It got `RETRYABLE:`, and repeated a stored transaction.

**Cause.** Each error described only its own request. A queued, refused or timed-out commit had applied nothing, but the client takes its error for the
outcome of the transaction.

**Fix.** `CommitTracker` demands proof. A commit's error stays `RETRYABLE:` only if the claim was read, after any open transaction was marked as aborted, and
either the session has never committed, or this connection has begun a transaction since. Any other request's error becomes `UNKNOWN_OUTCOME:` behind a commit that is
pending or has an unknown outcome.

**Rejected.** Trusting a transaction that is open on this front server, without the claim: it may have been rolled back and repeated through another one.
Success for a resend on another connection: after a delayed `rollback(); commit()` has emptied the next transaction, its real commit looks the same.

**Cost.** A commit that cannot read the claim has an unknown outcome. A resend on a new connection after a stored commit fails as `UNKNOWN_OUTCOME:`; it used to succeed.

**Test.** `SessionBindingTest.reportsNoResendOfAStoredCommitAsRetryable` and `reportsAQueuedResendAsRetryableOnlyIfNothingIsStored`, and `CommitTrackerTest`.
