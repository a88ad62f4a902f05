# An invalid prepare waited 200 ms behind blind writes

Found by `ContendedWritesTest`, after a change to the lag of [stable timestamps](../../decisions/stable-timestamps.md) had moved its timing.

**Symptom.** Batches of a contended counter took 110 to 210 ms instead of 3, and at least 20 of 100 requests of the test did not complete in time.

**Cause.** A prepare was validated only once it had its locks. Blind writes share the lock of a key, so a stream of them never releases it. A prepare that had read the key, and was older than the holders,
waited for one after another until its deadline, although the first had invalidated it. Its other participants were prepared meanwhile, and the readers of the counter waited for them.

**Fix.** A prepare that would wait a second time is validated first. The first wait costs nothing more.

**Wrong guess.** I suspected the wait for the stable timestamp, whose limit is 100 ms too. A trace of the batches showed no such wait.

**Test.** `ContendedWritesTest.rejectsAWaitingPrepareOnceAHolderHasChangedWhatItRead`.
