# A recovery stalled for 30 s after a second power cut

Found by a simulator seed. The logic was in release 0.3.0.

**Symptom.** Partition A reported `SUSPENDED`, and then restarted again. Partition B kept a pending transaction with A, and the cluster served nobody for 30 s.

**Cause.** A restarted partition answers no fence until a later epoch. The coordinator polled only the partitions that had not finished the step, so it
never saw A's new status, and it ignores a request for a recovery while one runs.

**Fix.** Each poll asks every partition, and the attempt fails as soon as one reports `RESTARTED`. Failing the attempt on A's request was rejected: a
request that was sent before the step would end an attempt that can succeed.

**Tests.** `RecoveryTraceTest.secondPowerFailureOfASuspendedPartitionRestartsTheRecoveryAtOnce`, which failed before the fix.
