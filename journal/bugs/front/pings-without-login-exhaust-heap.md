# Connections without a login end a front server

Found by a model tester (0.4.0-clients-6).

- **How it showed:** 200 WebSockets that sent pings and read nothing ended a server with 512 MiB. Requests of two bytes, whose refusals were not read, stopped all writes for over 20 s.
- **Cause:** Only the bytes of data messages were limited before a login. Reading the code showed more of the kind: 256 prefixes of 4 KiB for each connection, 400 KiB of heap for 8 KiB of empty headers, CORS
  preflights, and idle connections that fill `--max-connections`.
- **Fix:** [One budget](../../decisions/unauthenticated-budget.md) for every read, frame and HTTP part; at most 128 headers; eviction of the oldest connection without a login. No prefix is kept of a truncated message.
- **Cost:** During a flood, a client that sends over about 30 requests before its login loses its connection. Credentials in the handshake avoid that.
- **Tests:** `UnauthenticatedBudgetTest`, `AccessTest.closesAConnectionThatFloodsPingsWithoutALogin`, `HttpRequestReaderTest.refusesARequestWithTooManyHeadersBeforeTheirEnd`.
