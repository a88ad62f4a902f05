# The automatic repair could not pin more than 256 partitions of a loop

Found by an independent model that tested membership changes.

**Symptom.** With 260 partitions on one storage loop, every repair failed with `maxOpenScans=256`, and the cluster served no request.

**Cause.** One job pins every partition, but the limit counted pins per loop. The limit on queued pages had the same flaw.

**Fix.** Pins are limited per partition, and queued pages per pin. The repair is exempt from the limit on pins.

**Cost.** A loop with many partitions can hold more pins.

**Tests.** `RecoveryTraceTest.pinsManyPartitionsOfOneLoopBesideAbandonedSnapshots`, which failed before the fix.
