# A few requests that kept conflicting aborted every batch of a counter

Found by an independent model that tested transactions.

- **Symptom.** Beside ten such requests a second, a counter took under 100 increments in 15 s instead of over 2,000.
- **Cause.** After a conflict all members of a batch were combined again, so the conflicting ones accumulated until each batch held one.
- **Fix.** The members that read the conflicting key form a group with batches of its own, and the other requests get at least every
  other batch. A request with a search shares no batch, and a marked vertex fails only the member that writes it.
- **Second fix.** The reproduction passed on a slow host, and then failed five times of five on a faster one, with about 260 increments against
  3,000 in the control. Each new request still aborted one batch of the others, and at ten a second that was most of them. A queue now remembers the
  keys of its last 16 groups, and a request that reads one joins that group at once. Two runs then had 708 and 750 increments, and no failure.
- **Its regression,** found by an independent model that tested the fix. A conflict with a lock names a whole vertex. Remembering that key also grouped
  the readers of the vertex's unchanged properties, and 59 to 77% of them timed out in 2 of 9 runs. Only exact keys are remembered now, and they take precedence.
  The tester's script then had no timeout in seven runs of 9 s. In `ContendedWritesTest.laterReadersOfAnUnchangedKeyAreNotStarvedByRequestsThatConflictOnItsVertex`,
  50 of 100 readers were unfinished without this change, and none with it. Over 40 seeds, 36 had more than 20 without it; with it, two had 6 and 7, and the others none.
- **Rejected.** Running each conflicting request alone: hundreds of them would each take a turn before the next increment.
- **Cost.** The first such request aborts one batch, and their group takes every other turn, so the counter still has under a quarter of the control's rate.
- **Test.** `ContendedWritesTest.requestsThatKeepConflictingElsewhereDoNotDelayTheOthers`, and `laterReadersOfAConflictingKeyAbortNoBatchOfTheOthers`,
  where 28 batches are mixed without the second fix and one with it.
