# `index verify` reported a difference for an index that was dropped meanwhile

**Found by** an independent model that reviewed the code; the test below reproduced it in the simulator.

**How it showed.** Exact replicas were reported as different.

**Cause.** The replicas' snapshots had the index, and the later ones of storage did not.

**Fix.** A verification is repeated if one of its indexes has been dropped by its end.

**Cost.** One more timestamp per shard.

**Tests.** `SchemaChangeTest.verifyReportsNoDifferenceForAnIndexThatIsDroppedMeanwhile`, which failed before.
