# SIGTERM ended an HTTP transaction at its next request

Found by an independent model that tested the clients.

**Symptom.** The response had `Connection: close`, and the commit found the port closed.

**Cause.** A draining HTTP connection closed after any response.

**Fix.** It stays open after a request that leaves its transaction open, and until the `close` that follows a commit.

**Cost.** None.

**Test.** `DrainingTest`.
