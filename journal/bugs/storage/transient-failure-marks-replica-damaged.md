# One failed read marked a replica as damaged

**Found by** an independent model that tested the fixes of the operator's tools, from the code. It was shown only in the simulator.

**How it showed.** After one `REMOTE_FAILURE` of a page, `graph verify` named an intact replica. Had it been the only one, `graph repair --accept-data-loss`
would have replaced it with a damaged copy.

**Cause.** Every exception of the handler, also a cancellation, counted as a record that cannot be decoded.

**Fix.** The page is read four times, a second apart. A node that stops meanwhile is skipped, which prevents the repair.

**Cost.** Three seconds for each replica that cannot be decoded. A failure that recurs at one page still counts as damage, whatever its cause.

**Tests.** `ReplicaComparisonTest.doesNotNameAReplicaWhoseScanFailsOnce`.
