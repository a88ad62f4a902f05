# The Go driver panics when its connection closes (open)

**Found by** an independent model that tested the Go driver.

**How it showed.** Twelve goroutines wrote through one `DriverRemoteConnection` (3.7.4 and 3.8.1) while the front servers got SIGTERM in turn. Four stops
caused two to four panics with `send on closed channel`. None of those writes was stored. Release 0.2.0 behaves alike.

**Cause.** `connection.write` checks the connection's state and then sends on `writeChannel`, without a lock that the closing side takes. After a failed read,
`readLoop` closes that channel, waits for the write loop, and only then changes the state.

**Why the server cannot prevent it.** This follows from the driver's source; none of the options was built.

| Option | Why it fails |
| --- | --- |
| A close frame, a FIN or a reset | Each is a failed read |
| Close only when the client is silent | The server does so if it can. But the race is between two goroutines, and the server learns of a request only after it has passed the channel |
| An undecodable response | The driver then changes the state first, but a goroutine that has passed the check still sends on the closed channel. The window is shorter, not gone |
| Never close | The process exits, and the protocol has no other message that retires a connection |

**What to do.** [Drivers](../../../docs/drivers.md#errors-that-a-driver-hides) advises `recover()`. The panic precedes the send, so the request can be repeated.

**Test.** None: it needs the Go driver, which the build does not have.
