# A backup restored a half-dropped vertex

**Found by** two independent models, which tested backups and upgrades (also upgrade-4).

**How it showed.** A backup taken during `vertex drop` restored the hub with some of its edges, and nothing finished the drop.

**Cause.** The mark is not part of a vertex, and had no history.

**Fix.** A replica keeps the timestamps of marks for its history window, so a pin knows the marks of its own snapshot even if the drop has ended since.
Every job reads them first and omits those vertices and their edges. Saving the marks was rejected: it needs a new backup format, and does nothing for exports.

**Cost.** One more request per partition. Pages are decoded twice while a vertex is marked. The request is a new message, so the fix takes effect when the upgrade is finalized.

**Tests.** `LoadAndRestoreTargetTest.jobsOmitAVertexWhoseDropHasBegun`, which fails without the filter, and `PinnedMarksTest`.
