# A restore gave a client's unique value a second owner

**Found by** an independent model that reviewed the project's records, and another that read the operator's commands.

**How it showed.** During a restore of 150,000 vertices, a client took 7 of the backup's unique values. The restore exited 0, and each value had two owners.
Also, if a client dropped the first and last edge of a batch whose response was lost, the resent batch overwrote the client's change of another edge.

**Cause.** Every batch could share claims, because a backup may hold duplicates that 0.1.0 stored. A first restore tested only two edges per batch.

**Fix.** Vertices go to `restore/load-unique`, which refuses a claim that has an owner. If any are refused, the command reads the backup's vertices again.
It adds those that share a value with a restored vertex of the backup, and fails for the others, naming them. If it added any such duplicate, or the cluster's
feature version is below 3, it counts the cluster's elements at the end, as a resumed restore does. After an unknown outcome, it looks up and compares every edge.

Refusing all client writes would let an abandoned restore lock the cluster. Only counting at the end would report a duplicate without preventing it.
A resent or resumed batch still adds an element again that a client has dropped.

**Cost.** A backup with duplicates takes a second pass over its vertex files, one request per duplicate, and a count of the cluster. The command holds the
refused vertices in memory. None of this was measured.

**Tests.** `LoadAndRestoreTargetTest.restoreGivesNoSecondOwnerToAUniqueValueOfAClient` and `resentBatchKeepsAnEdgeThatAClientChanged`, which both failed before.
The first reproduction now exits 1 and names the 7 vertices; each value has one owner, also after `--resume`.
