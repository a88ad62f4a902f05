# Concurrent upserts

## Problem

A search by a non-unique index or by scan validates its hits and no range. Concurrent `mergeV` or `fold().coalesce()`
requests therefore all found nothing and all created a vertex: 40 clients left up to 21.

## Options

None but the chosen one was built, so the others have arguments and no measurements.

| Option | Verdict |
| --- | --- |
| A lock on the match | Wrong. The second request can search before the first commits, and prepare after the lock is released. `skip-upsert-claim-write.patch` is this design, and the simulator catches it within the first seeds |
| Validate the search's range | Exact, but every partition becomes a participant of every upsert |
| One claim per property of the created vertex | Also orders upserts with different matches, but all upserts that share one value, such as `region: 'eu'`, would commit one at a time |
| A claim in the merge steps | Misses `coalesce`, `not`, `choose`, `count().is(0)` and the two-request form in `g.tx()` |
| A claim for every search that found nothing | Misses a search whose hits a later step discards, and `within` with some hits. Charges writes that create nothing |
| **A claim for each created element that one of the transaction's searches could have found** | Chosen. It needs no knowledge of the spelling, and one claim per match |

The hash covers the created element's values of the properties that the search compared for equality. Leaving out the
label makes `has(k, v)` and `has(label, k, v)` conflict; a false conflict between labels costs one retry.

Numbers hash as a long if they are whole, and otherwise as a double. Hashing all as doubles would also cover values that
TinkerPop finds equal after rounding, but up to 1,024 neighboring 64-bit ids would then share a claim.

## Results

40 concurrent HTTP clients on 2 front servers, one run each on a busy shared host, so the times are rough.

| Requests | Release 0.1.0 | With the claims |
| --- | --- | --- |
| The same `mergeV`, three races | 20, 12 and 5 vertices | 1 each |
| The same `fold().coalesce()`, without an index | 5, 10 and 9 | 1 each |
| The same batch of 100 `mergeV`, two races | 4,000 and 3,000 | 100 each |
| 400 upserts of 100 values, spelled with `hasLabel().where()` | 2.0 s | 9.5 s: they share the claim of the label |

## Failures and wrong guesses

- The first version derived claims only from the final state of the write set. The simulator failed 10 of its first 236
  seeds; in the trace that was read, a transaction upserted a vertex and dropped it again, so it claimed nothing. A vertex
  now also claims when it is created. 1,000 seeds then passed.
- Guarding every search of `g.tx()` looked free, but two transactions that each add a vertex and count its label would
  conflict, and nothing retries them. A request that only reads is therefore guarded only if it found nothing or used
  `within`.
- Edge upserts seemed safe, because they validate an adjacency range. That misses `mergeE` without an endpoint in its match
  and `E().has().fold().coalesce()`, which scan. They use the same claims.
