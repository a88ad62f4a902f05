# The automatic repair repeated a batch that was too large

Found by an independent model that tested membership changes.

**Symptom.** A few hundred vertices of 130 kB were second holders of unique values after old disks. Every attempt was refused as too
large, and the cluster served no request.

**Cause.** A batch was sized by its claim keys, not by the vertices that it rewrites, and was retried unchanged.

**Fix.** A batch that fails is retried in two halves. After five failed recoveries in a row, `cluster status` names the last error.

**Cost.** None.

**Tests.** `RecoveryTraceTest.repairsMoreLargeVerticesThanOneTransactionMayChange` and
`statusNamesTheErrorOfARecoveryThatKeepsFailing`, which failed before the fix.

**The reproduction** waits for a repair without a command, and so no longer reaches it: old disks [need consent](../storage/old-disks-without-consent.md). With
`cluster recover --accept-data-loss` added, one attempt repaired all 380 second holders, and every node was ready 12 s after the restart.
