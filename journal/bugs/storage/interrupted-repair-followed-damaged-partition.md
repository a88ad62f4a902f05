# An interrupted repair followed the damaged partition

Found by an independent model that tested membership changes.

**Symptom.** The metadata leader changed during the repair after old disks. 4,622 edges of intact partitions were removed, and about
7,000 dropped edges came back.

**Cause.** Each attempt ranked the partitions by their highest commit timestamp, which the commits of the previous attempt had raised.

**Fix.** A partition stores that timestamp when it logs the start of a repair, and reports it until a repair has finished. It is one
more element after the commit digests, which release 0.2.0 ignores and resets too, so no layout changes.

**Cost.** None.

**Tests.** `RecoveryTraceTest.interruptedRepairStillFollowsTheIntactPartition`, which failed before the fix.

**The reproduction** waits for a repair without a command, and so no longer reaches it: old disks [need consent](old-disks-without-consent.md). With
`cluster recover --accept-data-loss` added, the leader was killed after 84 repairs, and of 18,842 edges per label none was missing and none came back.
