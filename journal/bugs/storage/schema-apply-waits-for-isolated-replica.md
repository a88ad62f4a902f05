# `schema apply` waited for an index node that was cut off from storage

Found by an independent model that tested resource and network faults.

**Symptom.** The command did not return while one index replica reached no storage node but still responded to the front server.

**Cause.** A build waited for every replica that responded, also for one that could never get the schema.

**Fix.** A build leaves out the replicas that the metadata leader reports as down, as it does those that do not respond.

**Cost.** One more call per poll of a build.

**Tests.** `SchemaChangeTest.buildDoesNotWaitForAReplicaThatIsCutOffFromStorage`, which failed before the fix.
