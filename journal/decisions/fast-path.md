# The fast path

## Problem

The budget is 200 us of CPU per operation over all tiers. TinkerPop's own pipeline costs 30 to 45 us before it executes
anything (building the traversal and applying 18 strategies, from the component measurements), and its steps pull one
traverser at a time and block, so they need a thread of their own and a hop to the event loop per batch.

## Options

| Option | Verdict |
| --- | --- |
| TinkerPop's steps with prefetching strategies | Built; it is the general path and the baseline |
| Cache optimized traversals by shape and clone them | Not built. It saves the strategies but not the thread hops, and a cloned `V(1)` with a changed id is known to return vertex 1 |
| Match the workload's queries and hand-code them | Rejected: it makes no step faster |
| Compile bytecode directly into frontier operators, decline the rest | Chosen |

Decisions inside the chosen design:

- **No plan cache.** Compiling is 5% of a front server's profile. A look-up by shape has to walk the same bytecode and
  then bind the literals, so it could save only part of that.
- **Groups instead of per-row child traversals.** A row carries the index of the child's input. `limit`, `dedup`,
  `order` and the reductions keep their state per group, so `local`, `where`, `project` and `group` run once per
  frontier.
- **Push with demand, not pull.** A pull iterator cannot say "this group has enough, the others do not". Operators push
  batches and ask the next operator for its demand per group.
- **Types are checked at run time.** The first sketch had a static type system for rows. Declining at run time replaced
  it, and also makes every error message TinkerPop's own, since the general path runs the query again.
- **No bulk.** Equal traversers are not merged. A query that creates over 100,000 rows is declined instead, which wastes
  that work once and keeps heavy queries off the event loop.
- **A write step takes one row.** With several rows, TinkerPop's lazy evaluation decides which reads see which writes.

## Measurements

The host was shared with other builds and clusters (load average 25 to 65 on 32 cores), and the same build varied by
50% between runs. Variants therefore ran at the same time: one single-lane front server each, on one cluster, under one
`bench run`. Figures are the process's CPU microseconds per request in three consecutive 5 s windows. Compare within a
table only.

2 million edges, about 2,500 requests/s per server:

| Variant | us per request |
| --- | --- |
| General path only | 657, 684, 742 |
| Fast path | 226, 248, 291 |

500,000 edges, about 3,500 requests/s per server. Each row adds to the one above:

| Variant | us per request | Key reads per request |
| --- | --- | --- |
| Fast path, first version | 170, 183, 172 | 64.3, 64.3, 66.0 |
| Derived record codecs as method handles, not reflection | 161, 178, 164 | 63.9, 63.7, 65.7 |
| `local(out().limit())` fused into the expansion; `dedup` repeated before later hops | 159, 176, 160 | 61.5, 62.4, 63.7 |

The codec change gains 3 to 5%, and the two rewrites together 1 to 2% and two key reads; they were not measured apart.
An overloaded run of the same three, at 6,000 to 7,900 requests/s, gave 99, 95, 88 and 115, 96, 91.

## The cost is mostly per iteration, not per request

The guess was that operators and allocation would dominate. At 5,000 requests/s over four lanes, sending, receiving and
polling were the largest items of the profile. One lane on 2 million edges:

| Requests/s | us per request |
| --- | --- |
| 2,500 | 226, 248, 291 |
| 6,000 | 112, 100, 116 |
| 10,000 to 12,000 (saturated, with refusals) | 84, 67, 67 |

A busy lane wakes up once per tick and makes a system call per peer, whatever it has to send. So a front server should
have as few lanes as its load needs. The goal of 50 us per request was not reached on this host. At saturation the
profile is flat: no method of ours has more than 6%, and the largest are decoding replies, gathering them, and writing
responses.

## What did not help

| Attempt | Against the default, us per request |
| --- | --- |
| Serial collector, 256 MiB young generation | 186, 142, 195 against 151, 153, 191 |
| Serial collector, 24 MiB young generation, to keep allocation in cache | 173, 122, 124 against 118, 119, 123 |
| Netty without leak detection, access checks and recycling | 156, 139, 193 against 151, 153, 191 |
| Parallel collector with huge pages | 108, 109, 114 against 118, 119, 123; a repeat gave 97, 97, 99 against 102, 87, 103 |

Not built: fetching the timestamp alongside the first hop, and one message per node for the reads of all requests. The
RPC layer already puts those in one frame, and a shared message would make every read wait for the slowest.

## Differential test

The differences that it reported, and what each was:

| Query | Cause | Resolution |
| --- | --- | --- |
| `group().by(id).by(values('tag').fold())` on a multi-property | TinkerPop rewrites `by(values(key))` to `by(key)`, which fails on several values; the fast path returned them | The fast path does the same rewrite |
| `has(key, eq([0]))` | GraphBinary sends a collection operand as its items, so the server receives `eq(0)` | The generator avoids set operands |
| `V().hasId(7, 7)` | TinkerGraph turns the filter into a look-up and returns the vertex twice | Documented; the generator uses distinct ids |
| `range(1, 2).limit(0).count()` | TinkerPop merges the ranges into a step that discards `count()` too | Documented; the generator separates ranges |

After these, seeds 100 to 124 (5,000 writes and 20,000 reads, each read on both paths) showed no difference.

Its graphs are too small to page, so `FastPathWorkTest` covers paging, order across pages and read counts at degree
12,000.
