# Increments were refused beside blind writes of their vertex

Found by the model tester of [the fix](batch-member-reads-mixed-snapshot.md) that caused it, before any release.

## Symptom

Of 1,000 increments a second beside 100 blind writes, 35 to 57% were refused as overloaded if they read edges under snapshot isolation, and 0 to 17% if they returned their vertex. Release 0.4.0 refused none, and gave wrong results.

## Cause

A shared batch validates those reads, and blind writes take no advisory lock, so they aborted most batches. The single requests that it then falls back to carry a few hundred a second.

## Fix

For a second after a conflict at a locked vertex, the leader holds each prepare that changes the vertex without reading it until the holder has released the lock. The next holder waits until those are proposed, so its timestamp includes them.
No message changes, and no answer depends on it.

That left 2 to 11% refused in the tester's script. Each time that the turns lapsed, two batches conflicted, and while the one single request after them was due, the queue estimated its wait as if all would run alone. It now does that only after five conflicts in a row.

Rejected: queuing blind writes on the front server, which reaches only those of the same server.

Cost: such a blind write waits for one batch, and at most 100 ms. Serializable batches, which blind writes starved in the same way, use the turns too.

## Test

`BatchEquivalenceTest.keepsItsRateBesideBlindWritesOfWhatItReads`. `readsOnlyStatesThatTheGraphHad` assumed that overlapping blind writes commit in the order of sending, which the turns exposed; its writer now waits for each.
