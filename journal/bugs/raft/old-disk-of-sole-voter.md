# The old disk of a sole voter started a second history

Known from the project's own journal, and reproduced by an independent model that tested resource and network faults.

**Symptom.** After accepted data loss a group had one voter. A copy of its disk was restored after the rebuild, while the later voters
were paused. It elected itself, and a read missed an acknowledged write.

**Cause.** A unanimous election of one voter asks nobody.

**Fix.** In a cluster with more than one replica, a sole voter counts as intact only while it is active or its restart record matches.
Otherwise it waits for a leader or for `--accept-data-loss`.

**Cost.** A sole voter that reboots before its rebuild needs consent again.

**Tests.** `DataLossConsentTest.oldDiskOfASoleVoterWaitsForConsent` and `soleVoterResumesAfterARebootWithConsent`, which failed before
the fix.
