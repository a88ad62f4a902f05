# A test that was expected to fail passed once

- **Symptom.** CI failed because `KnownStorageIssuesTest.losesNoWriteOfADataPartitionWhenOneMachineReturnsFromAMemorySnapshot` passed: no query was answered for two minutes, so no lost write showed.
  It had failed as expected in seven runs before.
- **Cause.** Not reproduced. The restored node also has replicas of partitions whose leaders survive, so the outcome probably depends on whom it hears first.
- **Fix.** The limit is that of one Raft group, so `RestartRecordTest.memorySnapshotWithoutTheLastAcknowledgedEntryElectsNobody` shows it in the simulator, with the same steps and one outcome:
  the two replicas elect a leader, and apply another entry at the acknowledged index. It takes milliseconds instead of one to two minutes.
