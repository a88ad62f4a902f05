# A service in a `SubgraphStrategy` criterion recursed without end

- **Found by:** an independent model that rechecked the query fixes.
- **How it showed:** A criterion that excludes hubs by `tinker.degree.centrality` overflowed the stack.
- **Cause:** The service read through the strategy whose criterion it was evaluating.
- **Fix:** Inside a criterion, a service ignores that strategy, as steps do.
- **Cost:** None.
- **Test:** `QuerySemanticsTest`, cases "A criterion sees the whole graph".
