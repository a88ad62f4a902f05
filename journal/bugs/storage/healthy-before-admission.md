# A node at a new address was healthy before it had any replica

Found by an independent model that tested membership changes.

**Symptom.** With one storage loop, `/health` was 200 for about 3 s on an empty disk, so a rolling address change stopped the next node
too early.

**Cause.** Until the name is admitted a loop owns no partition, and "all owned replicas are ready" held for none.

**Fix.** `NodeReadiness` requires that the map lists the node at its own address, for every role. A storage node also compares its
ready replicas with the placements of the map.

**Cost.** None.

**Tests.** `NodeHealthTest.nodeAtANewAddressIsHealthyOnlyWithItsReplicas`, which failed before the fix.
