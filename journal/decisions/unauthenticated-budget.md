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

## Measured

One run of 8 s for each flood, with reconnects, against a heap of 512 MiB and `--max-connections 2000` on a loaded host. Meanwhile one user wrote over HTTP, and logged in by SASL on new WebSockets.

| Flood | Connections | Writes, all successful: median and maximum | Failed logins |
| --- | --- | --- | --- |
| Pings | 300 | 25 ms, 346 ms | 0 of 51 |
| Messages of 2 bytes | 300 | 37 ms, 170 ms | 0 of 45 |
| SASL responses | 300 | 40 ms, 93 ms | 0 of 46 |
| Messages of 4 KB that repeat `"session":` | 600 | 17 ms, 185 ms | 0 of 58 |
| Messages of 65 KB | 300 | 14 ms, 143 ms | 0 of 56 |
| Pipelined HTTP | 600 | 43 ms, 480 ms | 0 of 39 |
| The same with 120 headers | 1,500 | 11 ms, 196 ms | 0 of 45 |
| CORS preflights | 300 | 123 ms, 253 ms | 0 of 20 |
| Idle connections | 3,000 | 5 ms, 20 ms | 8 of 73, which fits the second before one can be evicted |

## Not covered

A flood of new connections costs an accept, a TLS handshake and 64 units each, and fills the slots if it opens `--max-connections` every second. That needs a rate limit by address, which belongs in the load balancer.
