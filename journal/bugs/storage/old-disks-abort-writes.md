# Old disks aborted acknowledged writes before the consent

Found by an independent model that tested the fixes of the cluster.

**Symptom.** After a return to the current disks, as `cluster recover` advised, a few acknowledged writes were gone or half-applied.

**Cause.** The partitions resolved their pending transactions before the comparison, and an old partition fenced those that it lacked.

**Fix.** A restarted partition fences nothing and keeps its watermark until it is suspended. The digests are compared before that step,
and twice a second while the cluster waits, so a difference that resolves itself needs no consent.

**Cost.** A loss is reported 3 s later. Transactions that a restarted partition lacks keep their locks until every partition has a
leader.

**Tests.** `RecoveryTraceTest.oldDiskAbortsNoAcknowledgedWriteBeforeTheConsent`, which failed before the fix.
