# Python's searches returned nothing after one timeout or undecodable result

Found by an independent model that tested the real Python driver, 3.7.4 and 3.8.1.

**Symptom.** After a date of `9999-12-31T23:59:59.9999999Z`, a `tree()`, or a `read_timeout`, 5 to 7 of 78 later searches returned an empty list,
and writes of a taken unique value returned normally.

**Cause.** The driver returns a connection to its pool after any exception. The next request ends at the first final message, whatever its id.

**Fix.** `PythonResponseGate`. The driver sends one request at a time, and responds to pings only while it reads. A final message that follows
other messages or takes over 50 ms waits for a pong, and a new request discards it. Dates are truncated to microseconds, so that date is readable.
With the real driver, all three triggers then gave no wrong result; after `tree()`, one further request raised an error.

**The first version had three faults,** which a second independent model found. It missed a request that had waited in the socket of a paused server, so
`PauseDetector` now causes a ping too. It skipped sessions of scripts. And a graceful stop waited only 2 s for the pong, and then lost the held message.
A delay in the network still goes unnoticed; only a ping for every request would narrow that, at twice the round trips.

**Rejected.** Closing the connection when a second request arrives: the driver never reconnects, and a response that was already sent goes unnoticed.
Converting every type that the driver lacks: that leaves the timeout.

**The second version broke `autoping=False`,** with which the driver decodes a ping's payload as a message and sends no pong. No timer can tell that
driver from one that has stopped reading. An empty partial message as the payload would end the driver's iterator, and so hide all results. Until a connection's first
pong, the results now go ahead in a partial message, and the payload is the final one. Once a driver has sent more requests than there were messages before
the first ping, and still no pong, it gets no more pings. A payload has 125 bytes, so an error before that has 88 characters, and over GraphSON is a `KeyError` with 57.

That version also left out the bytecode of `g.tx()`. Only the responses to the commit and the close must bypass the gate, for the report of a failed commit.

**A third model found two more gaps on loopback.** The 50 ms left out the time to read, decode and compile a large request, and to verify a password; they now start at its first byte.
And in 2 of 300 responses near the timeout, the driver sent its pong and then timed out. Its timeout restarts with each message, so a partial one now precedes the ping. With the real driver,
none of 3 and 72 such timeouts then gave a wrong result. An error can have no partial message, which would end the driver's iterator. It can thus be raised by the next request, whose response is therefore held too.

**Cost.** One more round trip for those responses to Python.

**Open.** A final message that the network delays past the timeout has left the server, and the driver accepts it under the id of the earlier request, which it
never forgets. A ping before every response would only move that delay behind the pong. A driver without `autoping` or without its user agent is not protected either; the latter looks like
clients that do send concurrent requests. `KnownDriverIssuesTest.endsNoPythonRequestWithAResponseThatTheNetworkDelayed` is expected to fail.

**Tests.** `AbandonedResponseTest`, and `DriverValuesTest.sendsPythonNoDateThatItWouldRoundPastItsLastYear`.
