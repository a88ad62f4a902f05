# A close frame said that nothing was applied while writes were committing

Found by a model tester (0.4.0-clients-1).

- **How it showed:** The Go driver gives the reason of a close frame to every pending request. 83 of 174 writes with `RETRYABLE:` were stored, and 5 of 23 with `INVALID_REQUEST:`.
- **Cause:** The reason was the error of the one request that caused the close.
- **Fix:** `ClientConnection.closeWithStatus` writes every close but the drained one, always as `UNKNOWN_OUTCOME:`, and nothing is dispatched after it. Waiting for the requests of a changed user was
  rejected: the Java driver gets 401 until the close, and a read can take an hour.
- **Cost:** A Go program needs idempotency keys to resend after such a close.
- **Test:** `AccessTest.givesTheCloseOfAChangedUserAnUnknownOutcome`.
