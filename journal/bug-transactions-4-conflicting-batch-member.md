# A few requests that kept conflicting aborted every batch of a counter

Found by an independent model that tested transactions.

- **Symptom.** Beside ten such requests a second, a counter took under 100 increments in 15 s instead of over 2,000.
- **Cause.** After a conflict all members of a batch were combined again, so the conflicting ones accumulated until each batch held one.
- **Fix.** The members that read the conflicting key form a group with batches of its own, and the other requests get at least every
  other batch. A request with a search shares no batch, and a marked vertex fails only the member that writes it.
- **Rejected.** Running each conflicting request alone: hundreds of them would each take a turn before the next increment.
- **Cost.** Each such request still aborts one batch.
- **Test.** `ContendedWritesTest.requestsThatKeepConflictingElsewhereDoNotDelayTheOthers`.
