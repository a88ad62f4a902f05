# Deadlines, memory and admission on a front server

## The problem

Release 0.1.0 limited each request, but not their sum. Thirty large results, forty open transactions or 150 clients that
did not read exhausted the heap. Only the general path had a timer. Admission allowed 1,024 requests per lane, which at
100 ms is 10,000 a second, and requests that waited for an unavailable partition filled that limit.

## Deadlines

| Option | Result |
| --- | --- |
| A timer per request | Not built: two heap operations per request, for a timer that almost never fires |
| One 10 ms timer that visits every request | 0.8% of a lane at 4,000 requests/s, but 23% of a cold lane with a backlog of 12,000 |
| The same timer over an array of due times | Chosen. A request is checked after 40 ms, whenever its age has doubled, and at its deadline |

The timer responds itself, instead of trusting every layer to fail in time. `RETRYABLE` stays true because a cancelled
request cannot start its commit. After that point the transaction gets 250 ms to report, and then the outcome is unknown.

## Memory

Everything is charged to the lane's pool, and the largest account fails. Three details came from reasoning or failures:

- Evicting output closes a connection, and a large response that a client is about to read is often the largest account.
  New output is therefore exempt for 2 s, up to a quarter of the pool.
- The first version still ran out of memory with 1,000 pipelined reads of 2 KB values: chunks that waited for the encoding
  thread, and loaded records, were not charged by size.
- An HTTP response used to be kept as objects and encoded at once. It is now encoded in pieces that are joined without a copy.

The fallback cannot count bytes. Without `System.gc()`, its heap check must tell garbage from live data. "Over 70% and
grown by 15% during this query" wrongly refused the query after a runaway one, probably because dead young objects were
still being promoted. The check now also requires that the query has seen the heap below 70%.

## Admission

The signal is the minimum queue delay over 100 ms: the lateness of the lane's timer, or the delay at the median partition.
It controls a limit on requests in progress. A refusal probability was the alternative, and was not built: it leaves the
bottleneck idle whenever it overshoots, while a limit admits a request as soon as one ends.

My wrong guess was that 10 ms of delay always means too much admitted work. On a host with a load average of 60 on 32 cores,
timers were that late at any load. The limit fell to 128, and runs at 2,500 and 4,000 requests/s had 57,000 and 40,000
refusals, warm-up included. Below 1,024, only a delay over 60 ms now lowers the limit. In the queue model of
`AdmissionControlTest`, overloads of 1.5 to 10 times complete over 85% of the peak.

On one real lane on that host, without client retries, one run each: 11,986 of 12,000 requests/s completed, and 10,758 of
24,000, with 84% of the writes and 31% of the reads. In the second run the backlog reached 25,916 before a whole window showed
a delay. So over 8,192 requests in progress now count as a delay too, which also covers queues of commits and searches.

A slow server is one whose timers are late although its thread rarely runs. Delay alone would mark every server of an
overloaded cluster as unhealthy at once.

## Draining

HTTP has `Connection: close`, so no request fails. The Gremlin WebSocket protocol cannot tell a client to go elsewhere, and a
request that crosses the close is lost. So new requests are refused as retryable, and the close waits for 20 ms of silence,
or 100 ms at most.

## Warm-up

A temporary storage node inside the front server would also warm the commit path, but would load RocksDB there. Reads of the
real graph and rolled-back writes need nothing new. One lane, the first 5,000 requests after a restart, one run each, on a host
with a load average over 100, so only CPU time is comparable:

| Variant | Warm-up queries | Lane CPU time, ms |
| --- | --- | --- |
| Only the sample query | 0 | 3,359 |
| Warm-up | 3,559 | 2,227 |
| Warm-up, with the optimizing compiler's thresholds at a fifth; not adopted | 2,183 | 2,091 |

That is not enough. On that host, a restarted lane at 3,000 requests/s still refused most requests for 2 to 3 s, against
over 8 s without the warm-up. The JIT compilers need over 10 s of CPU time. An ahead-of-time cache with method profiles is the
next thing to try.

Since a cold lane catches up by itself, admission ignores delay for a lane's first 100,000 requests, up to a backlog of 4,096.
A restarted lane at 2,500 requests/s for 8 s, with a cold generator, alternating, at a load average of 120 to 140:

| | Failed after 3 retries | Retries | Worst second's median latency, ms |
| --- | --- | --- | --- |
| Without that rule | 761; 1,261; 557 | 5,823; 6,682; 3,139 | 1,269; 1,466; 749 |
| With it | 0; 0; 0 | 0; 0; 0 | 2,637; 1,916; 1,925 |

## What the Gremlin port costs

Shares of a lane's CPU time under `bench run`, one profile each:

| | Lean sender, 12,500/s per server, quiet host | Stock driver with TLS, 2,500/s, busy host |
| --- | --- | --- |
| Flushing client sockets, with encryption | 7.8% | 10.4% |
| Decryption | | 2.6% |
| Decoding and normalizing requests | 3.3% | 4.0% |
| Encoding responses | 1.5% | 1.3% |
| Compiling plans | 5.6% | Not separated |

The codecs have little left to give. What remains is system calls, which only fewer flushes reduce, and a cache of plans.

Four smaller costs were removed after that profile: hashing cancel listeners (0.4%) and a connection's requests (0.3%),
listing every small memory account (up to 1.8%), and TinkerPop's serializers for frequent enums (up to 0.7%). Together they
are below the noise between runs on that host, so there is no measurement of the gain.
