# An index replica that was ahead of its log skipped later writes for good

Predicted by a model's review, and shown by an independent model tester (case 0.4.0-deletes-5).

**Symptom.** After a [memory snapshot](../../decisions/memory-snapshots.md) had lost 25 writes, a search found 29 of 40 later vertices. Every node was ready.

**Cause.** That loss ends no recovery epoch, and a leader accepted any position of the current one. The replica dropped the new records at the positions that it had already applied.

**Fix.** From feature version 5, a partition stores where each Raft term begins in its intent log, and a pull names the term. A replica keeps the last term and log end with its checkpoint, and applies
nothing of another term until that leader has confirmed that end. That also finds a log that has passed the position while the replica was down. A leader that finds a replica ahead proposes
`ReportLoss`. A deposed leader cannot commit it, so its application is the proof. The partition then stops as after a restart: the loss needs consent and a repair, the epoch ends, and the replica rebuilds.

The other followers of a position are covered by that epoch. Front caches start again in a new epoch, and the repair restarts the feed, so its cursors expire. A cache also kept the lost values when no index replica had seen them. A new leader
now lets it resume only from a timestamp that the inherited lease covers, and otherwise it reloads that partition (`LostWriteCacheTest`, which catches `cache-resume-after-lost-writes`). A cache that was silent for 10 s may
now reload too. A loss of under a second, with no lease among the lost entries, is not noticed that way. A feed cursor names no term, so a leader cannot tell it from one of its own: without an index
replica's evidence it stays valid, and its reader has the lost transactions.

Before the finalization, the leader confirms with an entry that has no effect, logs a warning, and makes the replica rebuild. That works only if the replica pulls before the log has passed it.

A digest of the last record, as the tester proposed, fails after a trim and after forwarded records. A new pull method would have changed the hot path for a rare case.

**Cost.** A pull response has up to 10 more bytes, and the first pull from a new leader takes two more round trips. A partition keeps 256 terms that had intent records.

**Test.** `LostLogTailTest`, which catches `history-ignore-mark`. The tester's script no longer loses a write, so it no longer reaches this code.
