# Wrong passwords could lock valid clients out

Found by a model that read the project's records.

**Symptom.** Not observed on a cluster. After any edit of the user file, or an eviction from the cache, a valid password
queued with the guesses and could be refused.

**Cause.** Accepted and wrong passwords shared one cache, which each reload cleared.

**Fix.** Accepted passwords are kept until their user changes. One user name takes at most 8 of the queue's 64 entries per client address. A full
`VerificationQueue` displaces the newest entry of its most frequent address and name. Guesses from another address, or at fewer than 64 other names, thus refuse no first login.

**Cost.** One entry per user. A waiting guess can be refused later than before.

**Open.** Guesses at a user's name from that user's own address, as behind a load balancer, can refuse its first login since the start. So can 64 names or addresses at once.
Only hashing tells that login from a guess, and any number of guesses can arrive per hash, so every queue must either refuse it or delay it without a bound.
Skipping the hash for unknown names would reveal which users exist.

**Test.** `VerificationQueueTest`, `AuthenticatorTest.acceptsAKnownPasswordAtOnceAfterAReloadAndDuringGuessing` and `acceptsAFirstLoginDuringGuessingAtAnotherName`.
`KnownOperatorIssuesTest.acceptsAFirstLoginDuringGuessingAtItsName` is expected to fail.
