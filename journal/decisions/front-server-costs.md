# The Gremlin port: CPU and overload

## Where the CPU went

One profile of a front server at 6,000 operations/s of the workload, on a host with a load average near 55:

| Share of the front server's CPU | |
| --- | --- |
| Flushing client sockets | 5.1% |
| Allocating pooled direct buffers, for RPC and clients | 4.6% |
| Encoding and queueing responses | 3.4% |
| Decoding requests | 2.6% |
| Filling in stack traces, which I attribute to Netty's sampling leak detector | 1.5% |

So the wire was a small part, and RPC and the query itself the rest. Three changes followed: responses are encoded into
heap buffers, the frames between two flushes share one pooled buffer instead of taking two each, and leak detection is
off unless `io.netty.leakDetection.level` is set. Each can gain only a part of the shares above, which is less than the
noise between runs on that host, so I have no separate measurement for any of them.

## Admission

A fixed limit on requests in progress has to be low to keep latency down under overload, and high to ride out a pause
of a storage node without refusing anything. So there are two: 16,384 per lane for a burst, and 1,024 once a backlog
has lasted half a second. A request is refused before its script is parsed or a plan is built.

One lane, 3 storage and 2 index nodes, 500,000 edges, no client retries, one 10-second run each on a busy host:

| Offered per second | Completed | Front CPU per completed operation, us |
| --- | --- | --- |
| 15,000 | 14,015 | 78 |
| 25,000 | 13,185 | 97 |
| 50,000 | 13,531 | 94 |

Every failure was the retryable refusal. The price of 1,024 is latency: with the limit reached, the median was about
65 ms. A lower limit would shorten that, but a lane across a 2 ms network needs a few hundred in progress when healthy.

## Memory of one query

The JVM does not attribute retained memory to a thread, and does not report allocation for virtual threads. Counting
elements alone needs a limit that suits the smallest heap. So a query that has done more than 16,384 units of work looks
at the tenured heap every 4,096 more, and fails if a collection leaves it over 70% full. An `OutOfMemoryError` on the
query's own thread fails only that query, which is why front servers run without `ExitOnOutOfMemoryError`.
`QueryLimitsTest` runs seven runaway queries against a heap of a few hundred MiB. The weakness: under that pressure
an innocent large query can be the one that fails.

## Sessions that reconnect

Drivers reconnect silently and keep their session id. Behind a load balancer, the second half of a `g.tx()` would then
start a new transaction on another front server and commit alone. A stateless server cannot tell that from a new
session, so the first transaction of a session commits its id as an idempotency key, and a session that finds its id
taken fails as retryable. It costs one extra commit per `g.tx()`.
