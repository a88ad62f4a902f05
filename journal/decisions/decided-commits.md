# Reading decided commits before they are logged

## Problem

A read of a key with a pending write waited for the prepare's replication, for the coordinator's decision, and for the decision's
replication. At 30,000 operations/s on three storage nodes, each blocked 460 reads a second. That is up to 7% of the traversals, so the p99 of traversals
is the latency of a blocked read. Because readers waited for it, a decision was also logged within 3 ms, which at low rates cost an entry and three syncs of
its own.

## Options

| Option | Verdict |
| --- | --- |
| Release the locks when the decision arrives | Wrong for aborts; see [commit-protocol](commit-protocol.md) |
| The leader applies a commit before its entry | Not built. The next leader may log the decisions in another order, and intent positions and name tokens would then differ between replicas |
| **A blocked read merges the writes of committed transactions into its own result** | Chosen. It changes no state |

A decision to commit is final, because every participant has a durable prepare record. The read includes the properties and added edges
of the commits at or below its timestamp, and ignores those above it. It runs in one task, from memory, so it returns what it would if they were applied at that moment.
Anything else waits for the entry as before: an abort, a created or dropped vertex, a claim, a removed edge, a new name, a cache miss, or over 128 accesses.

A follower learns decisions from read barriers. One that waits for a transaction is answered when the leader has the decision, and asks again if it
needs the entry.

## Holding decisions

A decision now waits up to 50 ms for the next prepare, unless a request needs it or it commits over 32 KiB. The exception keeps a bulk load from waiting for its
own quota. Label counts expedite the held decisions, since they would otherwise lag an acknowledged write by that time.

The cost is one replication round for a request that needs the entry 3 to 50 ms after the decision, such as a read of a vertex that was just created.

## Checks

The simulator finds the four `decided-*` deliberate bugs with seeds 1, 1, 3 and 12.
