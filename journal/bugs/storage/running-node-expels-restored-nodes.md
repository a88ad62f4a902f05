# A running front server stopped storage nodes whose disks had returned to earlier copies

Found by an independent model that tested the changes to membership. No release has it.

**Symptom.** Two voters were decommissioned, and all storage disks then returned to copies from before that. A front server or an index node that had kept
running made both voters exit at every start, and `cluster status` advised `--accept-data-loss`. Restarting it ended the outage. No data was lost.

**Cause.** A node with a cluster map expelled every decommissioned node that it met. That is the fix for returning nodes that took over the cluster and lost
writes. Only a restarted node asked whether all remaining voters had lost the decommission.

**Fix.** A front server or index node, restarted or not, first fetches the stored maps of the remaining voters.

| Responses | It |
| --- | --- |
| One map has the decommission | Tells the node to exit |
| All voters have a map without it | Follows the node, until a confirmed leader or a later comparison says otherwise |
| Some have a map without it, and the others are silent or empty | Ignores the node, and names the remedy in its errors |
| None | Tells the nodes to exit only if one of them leads. Old disks elect no leader without all of their voters |

**Cost.** One call per voter after each request for a timestamp that has failed for 3 s. If all former voters were decommissioned and their copies start
before any later voter, they are still told to exit, and must be started again.

**Tests.** In `DataLossConsentTest`: `runningFrontServerStopsNoNodeOnceAllVotersHaveOlderDisks` and `runningFrontServerNamesTheRemedyWhileAVoterMayHaveTheDecommission`,
which failed before, and `runningFrontServerStopsADecommissionedMajorityWhileNoMemberRuns`.
