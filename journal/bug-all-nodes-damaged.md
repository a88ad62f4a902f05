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
