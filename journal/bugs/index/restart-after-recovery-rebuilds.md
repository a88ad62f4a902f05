# An index node that restarted within 5 minutes of a recovery discarded its indexes

Found by a model tester of the recovery fixes. Release 0.4.0 has it too.

## Symptom

After a power cut of the storage nodes, with writes going on, a restart of an index node rebuilt the whole shard: "has trimmed or lost the records".

## Cause

A new recovery epoch closes the replica and opens it again in the same process. The store took the checkpoint that it read for durable, although it was only in RocksDB's write buffer, and storage trimmed the records up to it.

## Fix

A store reports no durable position until a flush after its opening has ended. Cost: one flush per shard and epoch.

## Test

`ShardStoreTest.reportsAReopenedCheckpointAsDurableOnlyAfterAFlush`, and the tester's script. A trace on a simulated cluster passed without the fix too, so I dropped it.
