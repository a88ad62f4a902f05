# A driver that had reconnected committed without a failed request

Known as K5; a model's review showed that it can be fixed for most drivers.

- **How it showed:** A request failed at a second front server that could not record it, and the commit at the first stored the transaction.
- **Cause:** A transaction accepted requests from any connection.
- **Fix:** Java, JavaScript, Python and Go use one WebSocket for a session, so a request on another proves a reconnect. It ends the transaction.
- **What remains:** .NET and HTTP clients spread a transaction over connections, and no driver sends a count of requests, so their commit equals that of a complete transaction.
  The same holds for any driver whose lost request was the first, since bytecode has no `begin`. `verification/known-issues/commit_after_unrecorded_refusal.py` still shows the HTTP case.
- **Cost:** Two clients of such a driver can no longer share a transaction.
- **Test:** `SessionBindingTest.commitsNothingOnASecondConnectionOfADriverThatUsesOne`.
