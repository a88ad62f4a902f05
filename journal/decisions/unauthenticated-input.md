# Input before authentication

## Problem

0.1.0 gave no response to the headers of a 60 MB request without credentials, and never closed a silent connection.

## Options

- **HTTP.** A refusal from the headers alone has no request id, and the Java and Python drivers then throw an unrelated
  exception. So the refusal of a driver's message waits up to 1 s for its first 4 KiB.
- **WebSocket.** A low frame limit is simplest, but a driver sends its first request before the challenge, on each pooled
  connection, so a large request would fail on every attempt. A limit of 1 MiB per connection allows 10 GB at the connection
  limit. A shared budget bounds both, and a message past it is truncated to its id and refused as retryable.
- **Timeout.** Drivers authenticate a pooled connection only on first use, so the timeout closes healthy ones. Java,
  JavaScript, Go and .NET had no error after 12 idle seconds, and Java none in 207 sparse requests over 48 s. A request that is
  sent just as the connection closes can still fail as a lost connection.
