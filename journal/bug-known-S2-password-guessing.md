# Wrong passwords could lock valid clients out

Found by a model that read the project's records.

**Symptom.** Not observed on a cluster. After any edit of the user file, or an eviction from the cache, a valid password
queued with the guesses and could be refused.

**Cause.** Accepted and wrong passwords shared one cache, which each reload cleared.

**Fix.** Accepted passwords are kept until their user changes. One user name takes at most 8 of the queue's 64 entries, so guesses at it refuse no other user.
Guesses at that name, or at eight names, can still refuse a first login since the start: only
hashing tells it from a guess, and behind a load balancer all clients have one address.

**Cost.** One entry per user.

**Test.** `AuthenticatorTest.acceptsAKnownPasswordAtOnceAfterAReloadAndDuringGuessing` and `acceptsAFirstLoginDuringGuessingAtAnotherName`.
`KnownOperatorIssuesTest.acceptsAFirstLoginDuringGuessingAtItsName` is expected to fail.
