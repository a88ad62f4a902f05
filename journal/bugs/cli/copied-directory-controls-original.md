# Commands on a copy of a running local cluster's directory acted on the original

- **Found by:** an independent model that followed the manual.
- **How it showed:** `cluster start` on the copy started nothing and printed "Ready"; `cluster stop` stopped the original.
- **Cause:** A process was recognized by its pid, name and port, which the copy has too.
- **Fix:** A process whose `--cluster-directory` holds another cluster is not the node's. Release 0.2.0 passes that option too, and a moved directory keeps its processes. `cluster stop` then still printed "Stopped 7 nodes"; it now reports only the nodes that were running.
- **Later:** Another independent model found that `cluster add` on the copy joined a node to the original, which then moved replicas into the copy. It and `cluster start --node` now refuse while any listed node runs from another directory and responds on its port.
- **Test:** `ClusterStartTest.copyOfADirectoryDoesNotControlTheOriginal`.
