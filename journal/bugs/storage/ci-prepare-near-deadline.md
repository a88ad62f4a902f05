# A commit was prepared with too little time left to learn its outcome

- **Found by:** the simulator, in CI.
- **How it showed:** Without any fault, a request with 5.5 ms left ended as `UNKNOWN_OUTCOME`. Commits were estimated at up to 5.2 ms.
- **Cause:** The coordinator compared the estimate with all of the remaining time. But a prepare gets three quarters of it, and the fence after a
  late prepare one quarter, so neither had time for a replication round.
- **Fix:** A commit is refused as `RETRYABLE` unless the fence's quarter covers the estimate. A request with over 100 ms left still gets its attempt.
- **Cost:** A request with between one and four estimates left, and at most 100 ms, is refused although it would usually have committed.
- **Test:** `CheckThenWriteTest.requestsThatWaitedUntilNearTheirDeadlineAreRefusedInsteadOfPrepared`, unchanged.
