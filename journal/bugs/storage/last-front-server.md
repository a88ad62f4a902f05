# `node decommission` removed the last front server

Found by an independent model that followed the manual as a user.

**Symptom.** The command succeeded although `CAN STOP` was no, and the cluster had no Gremlin endpoint afterwards.

**Cause.** The check for remaining nodes ran only for nodes with replicas.

**Fix.** A running front server is refused unless another one stays in the cluster.

**Cost.** None.

**Test.** `PlacementPlannerTest.refusesToDecommissionTheLastRunningFrontServer`.
