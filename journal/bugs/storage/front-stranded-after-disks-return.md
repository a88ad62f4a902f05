# A front server never became ready after the disks returned to copies from before a decommission

Found by an independent model that tested the [earlier fix](front-follows-decommissioned-nodes.md), which caused it.

**Symptom.** Two of three metadata voters were decommissioned, and all storage disks then returned to older copies. The storage nodes were healthy, but a
front server that kept its directory failed with "no confirmed leader" for good.

**Cause.** It ignored the names in `files/expelled-nodes` until a map arrived, and no map could be confirmed without those nodes.

**Fix.** The file also lists the remaining metadata voters. A node without a map asks them for their stored maps, and stops ignoring a name
once all of them have a map of the same cluster that does not expel it. One voter would not suffice: the others may be down with the later history.
While a voter is missing, for example because it joined after the copies were made, the error names the file and the remedy.

**Cost.** One call per voter while no leader is found; see also [running nodes](running-node-expels-restored-nodes.md).

**Test.** `DataLossConsentTest.frontServerForgetsADecommissionOnceAllVotersHaveOlderDisks`.
