# A request can meet the authentication timeout of its pooled connection

Found by a model that read the project's records. It was not observed on a cluster, and is not changed.

A driver authenticates a pooled WebSocket with its first request, and the server promises to close one that has not authenticated within 10 s. A request that is on the network at that moment
fails as a lost connection. It has not run, so nothing is lost or wrong.

| Option | Why it is no fix |
| --- | --- |
| Respond with `RETRYABLE:` after the close frame | No message may follow that frame |
| Wait for a ping's response, or for a while, before closing | No driver stops sending in response, so the race only moves |
| Challenge without a request | Drivers match a challenge to a request by its id |
| Keep idle connections open | Clients without credentials could then hold every connection |

Credentials in the handshake avoid the timeout.

`AccessTest.keepsAnIdlePooledConnectionOpenUntilItsFirstRequest` is expected to fail.
