# Upserts through a vertex's edges duplicated under snapshot isolation

Also reported as history-1, by independent models that tested indexes and recorded histories.

- **Symptom.** Four identical `coalesce(outE(...), addE(...))` requests left four edges.
- **Cause.** Snapshot isolation discarded every condition on an edge list that did not name one neighbor.
- **Fix.** Such a read is validated if the transaction adds an edge to its range. Reads that check a busy vertex stay exempt: a count
  above 0 and, without an equality test, a sorted read or a range that had edges.
- **Cost.** Under snapshot isolation, reading a whole list and adding to it now conflicts, since that is how TinkerPop's upsert recipe looks.
- **Test.** `ConcurrentUpsertTest` races every spelling under both isolations.
