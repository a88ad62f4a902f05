# The WebSocket probe missed an end of stream

`TransactionSessionTest.failsTheCloseOfADriverThatMayIgnoreAFailedCommit` once waited 60 s on starved cores for the server to close
the socket of an unidentified driver.

The cause is in the JDK's WebSocket client. Its transport reads the end of the stream even without demand, and
`acknowledgeReception` then throws an `InternalError` that reaches neither `onClose` nor `onError`. Demand is renewed only after
`onBinary` has returned. So the close was lost if the test sent its next request, and the server closed, while the listener's
thread was descheduled after it had published the previous response.

A pause of 300 ms at that point gave the same failure, in the same one of the five cases. Calling `request(1)` earlier cannot help,
since the client passes it to the transport only after the listener returns. `WebSocketProbe` now uses Netty, and passes with the
same pause. No assertion or timeout changed, and a reset still does not count as `closed`.
