# An index that was added during an outage made every replica discard all indexes

Found by a model tester of the core, on the code of release 0.4.0.

## Symptom

`schema apply` added an index while a majority of some partitions was down. They rebooted with current disks, and both replicas of the shard rebuilt everything at once, so no search was served meanwhile.

## Cause

A pull names the highest index of the replica, so that a partition which has lost a schema change can tell. It counted an index that was not built yet, which the partition had not lost but never logged.

## Fix

Only built indexes count. A partition serves the scan of a build only under its logged schema, and a replica builds any other index anew in each epoch.

## Test

`RecoveryTraceTest.indexThatIsAddedWhileAPartitionIsDownDiscardsNoOtherIndex`.
