# The flush delay

## Problem

A request and its response on an otherwise idle loopback connection cost 70 us of CPU or more: system calls and two
thread wake-ups. The budget for a whole operation, with all its messages, is 200 us. Writing once per event loop
iteration is not enough by itself, because a loop that keeps up wakes for almost every packet: at 20,000 calls a second,
a frame held 2 messages.

## Options

| Option | Verdict |
| --- | --- |
| Flush at the end of each iteration | The base, and `--max-flush-delay-us 0` |
| A timer per connection before each write | Not built. It batches writes but not wake-ups, reads, log syncs or timestamp rounds |
| At most one iteration per tick, always | Not built. A lone client would pay the tick on every hop |
| A tick that follows the message rate | Chosen |

The loop sleeps after its flush until the tick has passed. Everything that is batched per iteration gains at once. The
tick is zero up to 4,000 received messages a second and reaches its maximum at 24,000. Those two rates are guesses; we
did not vary them.

## Two loops

One client loop and one server loop over loopback, Poisson arrivals, 64-byte requests and 256-byte responses. CPU is for
both loop threads. Each cell is the range of three alternating 3 s runs on a 32-core AMD EPYC virtual machine with a load
average of 60 to 70, so the p99 values, 1.4 to 4.5 ms in every row, measured the host and are left out.

| Calls/s | Maximum tick, us | CPU per call, us | Messages per frame | Median latency, us |
| --- | --- | --- | --- | --- |
| 2,000 | 0 | 70-74 | 1.2 | 94-107 |
| 2,000 | 500 | 77-81 | 1.2 | 108-113 |
| 20,000 | 0 | 23-28 | 1.8-2.1 | 55-98 |
| 20,000 | 250 | 15-16 | 4.3-4.5 | 304-309 |
| 20,000 | 500 | 10-12 | 8.1-8.2 | 599-607 |
| 20,000 | 1,000 | 7.2-8.6 | 16 | 1,196-1,199 |
| 100,000 | 0 | 8.9-9.1 | 3.5-3.7 | 49-63 |
| 100,000 | 250 | 3.1-3.4 | 26 | 379-389 |
| 100,000 | 500 | 2.5-2.6 | 51-52 | 751-757 |
| 100,000 | 1,000 | 1.8-1.9 | 101-102 | 1,489-1,499 |
| 20,000, mutual TLS | 500 | 13-16 | 8.2-8.3 | 607-619 |
| 100,000, mutual TLS | 500 | 3.5-3.9 | 51-52 | 762-774 |

A round trip costs 1.5 ticks. At 2,000 calls a second the tick is zero, and the two rows run the same code; in an earlier
series their order was the reverse.

The default is 500 us. It cuts the transport's CPU by a factor of 2.4 at 20,000 calls a second and 3.6 at 100,000, and a
traversal of five round trips waits about 4 ms of its 20 ms limit. Doubling it saves a further 0.7 to 3 us per call and
would take 7.5 ms. TLS from the JDK adds about 4 us per call at 8 messages per frame and 1.2 us at 51.

[tail-latency.md](tail-latency.md#settings-on-a-quiet-host) has delays from 250 to 900 us on a whole cluster, and
`bench/scripts/flush-delay.sh` repeats such a comparison.

## A bug that only this measurement showed

The first series had a median of 2.2 ms at 100,000 calls a second and a 500 us tick, with a p99 of 6 ms: 4.4 ticks
where 1.5 were expected. We suspected that the two loops had locked phases, and then that Netty skipped polls. A log of
each iteration showed planned sleeps of 0.3, 0.8, 1.3 and up to 5.2 ms in a row. The loop skipped its sleep whenever another thread had
just queued a task, but the pacer had already moved its next tick forward, so the skipped sleeps added up and were then
taken at once. The loop now always takes the sleep, and no sleep exceeds one tick. The CPU figure had looked better with
the bug, 1.9 to 2.2 us.

## The cost of TLS

Measured on release 0.1.0, TLS for clients and between nodes together costs 7% to 17% of the operations per core:

| `bench run --rate 5000`, alternating | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Operations/s per core without TLS | 1,893 | 1,932 | 1,994 |
| With TLS | 1,649 | 1,806 | 1,660 |
| Front server CPU per operation without TLS, us | 123 | 118 | 118 |
| With TLS | 140 | 133 | 143 |

These are 12-second runs on 500,000 edges, with 1 front, 3 storage and 2 index processes on a shared 32-core host. The
rate is far below the peak, so messages are batched little and TLS has many small records to encrypt.
