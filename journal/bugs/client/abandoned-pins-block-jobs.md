# Two interrupted backups blocked all backups and index builds

Found by an independent model that tested backups.

**Symptom.** With 128 partitions on one storage loop, the pins of two abandoned backups made every later job fail for 15 minutes.

**Cause.** The limit of 256 pins per loop counted each partition of each job.

**Fix.** Each partition may have 64 pins. At that limit, a pin that nobody has used or renewed for a minute gives way to the new one.

**Cost.** A stopped job can no longer resume once 64 later ones hold pins.

**Tests.** `RecoveryTraceTest.pinsManyPartitionsOfOneLoopBesideAbandonedSnapshots`, which failed before the fix.
