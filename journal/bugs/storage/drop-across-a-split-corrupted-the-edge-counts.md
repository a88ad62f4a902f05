# `vertex drop` across a split left the edge counts wrong, and no audit noticed

**Found by** an independent model that tested splits (case `0.4.0-splits-3`). Another one, which tested the operator's tools, suspected the audit.

**How it showed.** The drop of a hub with over 256 labels reported 583,172 edges instead of 400,260. `g.E().count()` was then 0 instead of 2,000, and `graph verify` was clean.

**Cause.** `VertexDrop` keeps a page cursor from one snapshot to the next. The cursor is a stored key with the source's prefix. The target's leader resumed at that key,
read the source's halves from the shared store, and decoded them with its own name tokens. Removing a half reads nothing, so each edge that never existed was subtracted.

**Fix.** `AdjacencyReader` refuses a cursor with a key outside the vertex's unit, and the drop starts that direction again.
No other cursor crosses a split: those of scans, backups, audits and expiry belong to one partition id, and those of index builds and the feed hold no stored key.

**The audit.** Under feature version 5, `graph verify` ends with a `LabelCheck` of every replica: vertex counts, edge counts and label keys. Each element adds the hashes
of the keys that it should cause, and each stored key subtracts its own, times its count. Pages can so be summed, and neither side needs memory per label.

`graph repair` makes a wrong replica delete its counts and label keys, and derive them by the steps that count the data of release 0.1.0. Adding the measured difference
would be faster, but a repeated or concurrent request would add it twice, and it would need a second mechanism for the label keys.

The lead was right too: after damage had removed an outgoing half, a refill and a repair left the count one too high. The repair now corrects it.

**Cost.** An audit reads the vertices and outgoing halves of each replica once more. A recount covers 65,536 keys per write-back, so about 65,000 a second when idle.
Until it ends, `g.E().count()` scans, and the counts per label fail as `RETRYABLE:`. The command of 0.4.0 cannot print a report with the new kind of difference.

**Tests.** `SplitLoadTest.dropOfAHubContinuesAcrossASwitch`, and two `findsAndCorrects` cases of `ReplicaComparisonTest`. Every simulator seed ends with this audit.
`keepsOneReplicaIfEachLacksAnotherRecord` expected one difference, and now names that one and the three wrong counts that it had overlooked.

A cluster that this drop had damaged under 0.4.0 was upgraded node by node and finalized. `graph verify` named the three replicas, and `g.E().count()` was right as soon as `graph repair` returned.
