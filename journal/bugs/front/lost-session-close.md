# A graceful stop terminated Node.js applications that use `g.tx()`

Found by an independent model that followed the manual as a user.

**Symptom.** The process exited on the unhandled rejection `Connection has been closed`.

**Cause.** A draining WebSocket closed as soon as the commit had its response. The driver sends the session's `close` next,
and does not await it.

**Fix.** After a commit or a rollback, a draining connection waits up to 3 s for that `close`.

**Cost.** A stop can take that much longer, within its 5 s.

**Test.** `DrainingTest`.
