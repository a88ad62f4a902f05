# One slow write blocked a counter's queue, whose requests then got `UNKNOWN_OUTCOME`

Found by an independent model that tested transactions.

- **Symptom.** Increments that had never been prepared failed with "its commit may have begun", and the slow write ran twice.
- **Cause.** The queue waited for a request however long it ran. A request counted as committing from the end of its first attempt,
  also after that attempt was rolled back and queued.
- **Fix.** After 250 ms the queue goes on without the running request, and an attempt that took that long commits without queueing.
  A rollback or an abort lets the request time out as `RETRYABLE` again.
- **Cost.** A request of over 250 ms that reads the contended key itself now conflicts with the others of its lane, as it already did with those of other lanes.
- **Tests.** `ContendedWritesTest.slowRequestsDoNotHoldTheQueue` and `RequestTableTest.callsATimeoutBetweenAttemptsRetryableUnlessOneHadNoOutcome`.
