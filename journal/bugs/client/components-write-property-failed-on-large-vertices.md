# `components --write-property` failed on large vertices

**Found by** an independent model that tested backups and loads.

**How it showed.** With 1,000 vertices of 120 KB, nothing was written.

**Cause.** A batch of 1,000 vertices was never split.

**Fix.** A refused batch is halved.

**Cost.** The refused attempts.

**Tests.** `LargeVertexJobsTest.writesComponentNamesToLargeVertices`, which failed before.
