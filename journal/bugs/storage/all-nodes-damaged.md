# No remedy when every node had a damaged replica

Known from the project's own journal.

**Symptom.** Release 0.2.0 could damage different partitions on different nodes. `graph verify` then advised only a backup, although
every partition had an intact replica. A node that exited because an intent record was missing named no remedy at all.

**Cause.** The only way to refill a replica was to empty its whole node, which would also have destroyed the last intact replica of another partition.

**Fix.** `graph repair --accept-data-loss` makes a node discard a single replica while an intact one leads, and Raft refills it as after an empty
disk. If each replica of a partition lacks something else, one with the most records is kept. Merging them was rejected, because a record
that only one has may be a lost deletion. The missing intent record now names the refill.

**Cost.** One new message, from feature version 3. A partition has one replica fewer during each copy. If a damaged replica becomes the leader
meanwhile, the copy has its damage; the closing comparison reports that, and the command can be repeated.

**Tests.** `ReplicaComparisonTest`, with a node that stops during its refill. `IntentLogTest` and `MapListenerFailureTest` for the message.

## A refill from a damaged leader

Found by an independent model that tested the upgrade.

**Symptom.** An emptied node received a damaged leader's replica and exited at every start. Its message said to empty it again, and `graph verify`
printed no remedy while a node was down.

**Fix.** Both now lead to the remedy that works: emptying the two nodes at once, and `cluster recover`. The node still exits.

**Rejected.** Treating the missing records as trimmed. The node would serve the damaged replica, which would then be the majority.

**Test.** `ReplicaReportFormatTest`.

## Every node lacks intent records (open)

Argued by the same model, and reproduced by deleting the records from the stores.

**Symptom.** Each node exits at its restart, as it does with release 0.2.0, so none reaches the finalization that `graph repair --accept-data-loss`
needs. The exit message said to empty the directory, which on every node would have lost the intact partitions too.

**Changed.** That message now says to take a backup and to move the directory aside. Those for a damaged log, file or disk say to keep a copy.
`graph verify` advises a backup before any restart.

**Not fixed.** A restore is the only remedy once all nodes have exited. A starting node does not know whether its peers are intact, and the missing record is
its only evidence that vertices may be missing too. If it treated the records as trimmed, it would serve wrong results where a refill loses nothing.
What remains to try is a start with the operator's consent, or one that leaves out only the damaged replica. Neither was built.

**Test.** `MissingIntentRecordsTest`, whose second test is expected to fail.
