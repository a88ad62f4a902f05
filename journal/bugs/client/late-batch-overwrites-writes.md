# A delayed batch of a load overwrote later writes

**Found by** a model that tested release 0.4.0.

**How it showed.** A proxy responded with 504 and forwarded the batch after the command had ended. Five blocked cards were active again.

**Cause.** The batches of `load` and `components` were resent after an unknown outcome, and had no lease.

**Fix.** They carry `BatchLeases`, and an unknown outcome is reported only after the lease has ended. The marker of a restore, now unique to a command, refuses its late batches. See [the decision](../../decisions/backup-integrity-and-fencing.md).
The lease bounds when a batch starts, not how long the front server then runs it.

**Cost.** After a lost connection, the batches of that server wait over 5 s before their resend. Once a minute, the batches in flight are refused and sent again.

**Tests.** `AdminClientTest.batchCannotRunAfterItsUnknownOutcomeIsReported` and `leaseOfABatchCoversASlowLinkAndEndsWithItsGrant`.
