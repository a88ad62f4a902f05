# Testing search locks in slices

## Problem

A leader tested every write of a transaction against every search of another in one task. With 32 clients that sent writes with 60 searches, beside updates of 30,000
vertices that passed one filter of each search, [an unrelated write took seconds](../bugs/transaction/many-searches-block-storage-loop.md).
Locks change between slices, so a partial result can become wrong: two blind writes of one vertex may each supply half of a match.

## Options

| Option | Result |
| --- | --- |
| Assume a conflict beyond a budget | Not built. A bulk load would starve searching writes that it does not match |
| Test in slices, and then catch up with the transactions that locked meanwhile | Not built. Testing a large write against one searcher takes longer than that searcher holds its lock, so it might never catch up |
| Make the request tentative, so that later ones test against it, and give all requests equal time | Built. The slowest unrelated write took 1.6 s, but the update and all 32 searching writes ended as `UNKNOWN_OUTCOME` after 30 s: the update got a 33rd of the loop, and stayed pending until all had tested it |
| **The same, with long tests in the order of arrival, a timeout of 2 s for a search, and bounded slices of history** | Chosen |

One run each of `verification/known-issues/range_searches_beside_large_write.py`, at the same time, without the optimizing compiler and at a load average
above 100. They show the stall, and are no measurement of speed.

| Slowest request | 0.3.0 | Chosen |
| --- | --- | --- |
| Unrelated write, beside searches that write nothing | 0.7 s | 0.8 s |
| Unrelated write | 3.5 s | 1.1 s |
| Update | 30 s, the timeout | 3.3 s |
| Searching write, with its retries | 30 s, the timeout | 13 s |

## Decision

- `LockManager.findBlocker` holds the questions that `PrepareService` asked of three classes, and returns `None`, `Wait`, `Reject` or `Yield`.
  The history of the searches is now validated before all of them, instead of after the first two.
- A task tests at most 2,048 pairs of pending writes and searches, or about 4,096 pairs of applied changes and searches.
- A request that fits in one slice behaves as before. A larger one becomes tentative; `SearchLocks` describes why no match is missed.
- Nothing waits for a tentative request, so wait-die is unchanged. If a match involves one, the search is rejected, whatever its age.

## Costs and limits

- The total work is still the product of writes and searches. Only its distribution over tasks has changed.
- A waiting writer is tested for one slice, and beyond that excludes searches only once it is tentative.
- A tentative request has one hash entry per updated vertex, which no account covers.

`LockManagerTest` counts the tests per task, and forces the orders in which a tentative request can meet a match.
