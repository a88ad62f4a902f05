# A backup of a damaged graph could never be restored

Found by an independent model that tested the operator's tools.

**Symptom.** After 0.2.0 had deleted a part of a replica, a backup had 1,862 of 2,000 vertices and passed `backup verify`. The restore stopped at the
first edge without a vertex, and so did every `--resume`: 73 of 18,620 edges came back, and the restore marker kept expiry paused.

**Cause.** The restore stopped at the first refused row.

**Fix.** An edge that the cluster refuses for a missing vertex is omitted and counted. The restore ends, names ten such edges and exits with 1. If a
client dropped the vertex, the final count of vertices fails instead, and the restore can be resumed.

Another independent model found the same for two edges with one id, after 0.1.0 had lost the claim; the message blamed a client. An edge whose supplied id is taken is
now omitted too if the backup's files have another edge with that id, as `graph repair` would remove it. Otherwise the restore fails as before.

**Rejected.** Creating the missing vertices would invent labels. Checking the edges in `backup verify` needs all vertex ids in memory.

**Cost.** The loader halves a refused batch, so each omitted edge takes up to 22 requests. Not measured at scale.

**Test.** `LoadAndRestoreTargetTest.restoreOmitsOnlyTheEdgesWhoseVertexTheBackupLacks` and `restoreKeepsOneOfTheEdgesThatShareAnId`.
