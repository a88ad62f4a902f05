# `cluster status` advised listing decommissioned nodes in `--metadata`

- **Found by:** an independent model that followed the manual.
- **How it showed:** After two of three storage nodes were declared lost, the advised list still named both, and so did a local cluster's `cluster.json`.
- **Cause:** Lost nodes stay in the placement until they are replaced. `node decommission --directory` updated the file only after the rebuild, which could not start.
- **Fix:** The advice leaves them out. The command removes a node from the file once it is declared lost, and added storage nodes refill the list.
- **Test:** `MajorityLossTest.lostNodesLeaveTheMetadataListBeforeTheirReplicasAreRebuilt`.
