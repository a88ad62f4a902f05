# A storage node without replicas lost its stored map in a power loss

Found by the simulator, with seed 900774 and a lost majority.

**Symptom.** All three metadata replicas of a new cluster got empty disks, and the fourth storage node lost power. `cluster recover` never ended, since no node had a
cluster map. The fourth node held no replica, so no data could have been saved.

**Cause.** A stored map was flushed only if it changed the node's own replicas or a decommission. The first map of a node without replicas does neither.

**Fix.** The first confirmed map is flushed too.

**Cost.** One flush in the life of such a node.

**Test.** `StoredMapTest`. The seed then recovered, and [still failed in the checker](../verification/refused-search-after-lost-schema.md).
