# The replica comparison passed a damaged replica, and its remedy left the index wrong

**Found by** an independent model that tested the comparison on replicas that release 0.2.0 had damaged (also recheck-cluster-3).

**How it showed.** If the partition had taken writes after the damage, `graph verify` printed "No differences". After a refill, an index that was built from the
damaged replica still found only 941 of 1,000 vertices.

**Cause.** The damage also erased the name dictionary, so the scan failed on later rows, and every failure counted as an unreachable node. The first test on real
processes had no writes after the damage.

**Fix.** A replica whose scan fails in its handler is damaged. The remedy ends with `index repair`. While a node is skipped, no refill is advised and nothing is repaired.

**Cost.** `graph repair` needs every replica.

**Tests.** `ReplicaComparisonTest.namesAReplicaWhoseRecordsCannotBeDecoded` and `neitherRepairsNorAdvisesARefillWhileAReplicaIsUnreachable`. The second failed before. The first injects the failure, because the simulator ends at a real one.
