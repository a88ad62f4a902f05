# One budget for all input before a login

## Problem

The [first limits](unauthenticated-input.md) counted the bytes of data messages. Pings, refusals of 2-byte messages, the 4 KiB kept of each truncated message, pipelined HTTP
requests, CORS preflights and the objects of empty headers were all outside them. [200 connections ended a server](../bugs/front/pings-without-login-exhaust-heap.md).

## Options

Only the last was built; the others were rejected by estimates.

| Option | Objection |
| --- | --- |
| Close a connection with a few KiB of unread output | One read of 64 KiB makes 8,000 refusals before the check, and input without a response still takes the lane |
| Pause reading | The SASL response follows the held requests, so a driver would never log in |
| A limit of frames per connection | It must admit a driver's burst of hundreds, which at 10,000 connections is gigabytes. A reconnect renews it |
| A share of the lane's measured time | Compilation and collector pauses would close healthy connections, and a test could not be deterministic |
| Charge the request pool | It evicts the largest consumer, which is a user's query |
| **Count every read, frame and HTTP part against units that all connections share** | During a flood, a connection with over 64 units before its login is closed too |

A connection that logs in returns its units at once. One that does not returns them 5 s after its close, so all floods together get about 13,000 units a second beyond 64 for each
connection. The meters sit before TLS and after the decoder, know no message kind, and leave the pipeline at the login, so an authenticated request costs nothing more.

The units replace the limit of 256 held requests, which refused ordinary bursts of the JavaScript driver. Idle connections are bounded by evicting the oldest that has had a second to log in.

## Not covered

A flood of new connections costs an accept, a TLS handshake and 64 units each. That needs a rate limit by address, which belongs in the load balancer.
