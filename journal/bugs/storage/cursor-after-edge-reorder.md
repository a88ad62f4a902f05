# A paged edge read omitted edges when it changed replica after an order change

**Found by** an independent model that followed other testers' leads.

**How it showed.** After one paused node and a new edge order, a transaction streamed 19,840 of the 20,000 edges of its snapshot, with status 200.

**Cause.** Replicas that had finished the migration accepted each other's cursors. An edge that a replica removed before moving it stays in the old list
of that replica's history, so at earlier snapshots the replicas have different orders.

**Fix.** For a snapshot below the highest timestamp at the end of its migration, a replica issues and accepts only its own cursors. The same holds for scans
of all edges.

**Cost.** Such a read fails as RETRYABLE if it changes replica.

**Test.** `CursorAcrossReplicasTest`, whose first test failed before.
