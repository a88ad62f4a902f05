# `call()` ignored `PartitionStrategy` and `SubgraphStrategy`

- **Found by:** an independent model that used the product as its manual describes.
- **How it showed:** One tenant's `call('search', ...).drop()` deleted another tenant's vertex, and a shortest path used an excluded edge.
- **Cause:** TinkerPop's strategies insert their filters only after the steps that they know.
- **Fix:** Under such a strategy, each of the three services reads through a traversal source that has it.
- **Cost:** Under such a strategy, a search builds one traversal per hit, and a shortest path is searched on the fallback from one end.
- **Test:** `QuerySemanticsTest.searchesOnlyTheVerticesThatAStrategyPasses`, and its cases "Services obey".
