# A large vertex could not be read over a slow link

Found by an independent model that tested resource and network faults.

**Symptom.** Every read of a 14 MB vertex at 200 Mbit/s failed as retryable.

**Cause.** Probe responses queued behind the row, so after 0.35 s the replica counted as unreachable and the read was cancelled.

**Fix.** A response whose bytes keep arriving counts as a sign of life.

**Cost.** None.

**Tests.** `ReadRoutingTest.readStaysAtAReplicaWhoseResponseIsInTransit`, which failed before the fix.
