# A running front server stopped storage nodes whose disks had returned to earlier copies

Found by an independent model that tested the changes to membership. **It is open, and no fix was tried.** Release 0.2.0 recovers.

**Symptom.** Two voters were decommissioned, and all storage disks then returned to copies from before that. A front server or an index node that had kept
running made both voters exit at every start, and `cluster status` advised `--accept-data-loss`. Restarting it ended the outage. No data was lost.

**Cause.** A node with a cluster map expels every decommissioned node that it meets. That is the fix for returning nodes that took over the cluster and lost
writes, which was worse. Only a restarted node asks whether all remaining voters have lost the decommission.

**To try.** Poll the voters' stored maps before expelling, as after a restart, and name the sender in the exit message.

**Test.** `DataLossConsentTest.runningFrontServerStopsNoNodeOnceAllVotersHaveOlderDisks`, which is expected to fail.
