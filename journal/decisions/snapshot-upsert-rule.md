# What snapshot isolation validates of an upsert

## Problem

Snapshot isolation must refuse the second of two upserts, and admit two payments that each check the seller's recent payments. Release 0.3.0
had three mechanisms for that: `ReadSet` for whole lists, `WindowReads` for ranges and sorted lists, and `EdgeUpsertDetector`, which guessed
from the bytecode. Each validated only the read that covered the transaction's own element, so
[upserts were duplicated](../bugs/transaction/snapshot-upsert-with-several-lookups-duplicated.md) in five reproduced ways.

## Options

The rejected options were judged by reading, not built. No cost was timed.

| Option | Result |
| --- | --- |
| Validate all reads of edges at that vertex, or all searches | Misses a look-up at two vertices (`V(a, b).outE()`), of two ids, and of an index beside a unique value, an id or edges |
| Validate every read of an upsert | `mergeV()` of the buyer makes a check of the seller's payers conflict with every payment |
| Let upserts conflict only with each other, through a claim per vertex | No gain when all payments to a seller are upserts, and one more write |
| **Validate all look-ups of an upsert, but not checks** | Chosen |

## Decision

`ReadSet.planUpsertConditions` decides once, before the commit. `EdgeReadSet` replaces all three mechanisms for edges.

- A read is a check if an aggregate or `where()` had a match, or if a range or sorted list goes to the client. If the neighbors decide
  whether there was a match, the commit repeats the read for up to 256 edges, in up to two more round trips.
- A match needs a proof, and a read without one is a look-up. There is none after a skip, or if a window before a filter spans several lists.
  In one list, the failing, added and untested edges must be too few to fill the window. A count after a skip is therefore not pushed to storage.
- `ResultUse` tells from the plan whether a condition of the request depends on a read. That replaces the detector's search for recurring values.
  An unevaluated condition hides every match, and accepts every added edge that the evaluated filters accept.
- `not()` counts as such a condition. The edges that storage returns may include one that a later `limit()` discards, as after `bothE()`,
  and a write after `not()` shows that nothing passed.
- At another vertex, an upsert skips a look-up whose range has one of its own edges. Otherwise any two transactions of that shape conflict.

## What went wrong on the way

- The compiler inlines `local()`, and the filters of a read were computed only in the child plan. `local(newest).has(...)` therefore seemed
  to go to the client. They are now computed again in the parent.
- Without the detector, a request that adds an edge and then requires `count().is(1)` of its value counted its own edge as a match. An
  aggregate with an equality that an added edge passes became a look-up. That [missed other filters](../bugs/transaction/snapshot-upsert-counted-its-own-edge.md), so now only a stored edge is a match.
- An edge that [a later step discards](../bugs/transaction/snapshot-upsert-duplicated-after-discarded-match.md) counted as a match.
  Modeling each such step left other spellings open, so the arithmetic for skips is gone, and what is not known counts against the match.

## Costs and limits

- These checks conflict as under the default isolation: any after `skip()`, and a filter or sum after a window over several lists, over a sort by several keys,
  or after `tail()` over more than 256 edges. `skip(n).count()` reads edges in place of a count, under any isolation.
- A check with `regex()`, a further hop or a test after `fold()` now conflicts as under the default isolation, unless a filter before that rejects the added edge.
- An upsert that also searches by index has every partition as a participant, even if it creates no match of that search.
- A test in the client of a range that has edges cannot be told from a checked payment.
  `SnapshotEdgeCheckTest.refusesTheSecondUpsertWhoseClientTestsTheWindow` still shows that.
