# The executor refuses a selected map as an endpoint of mergeE() (open)

**Found by** an independent model that tested the latest fixes of driver input.

**How it shows.** `option(Merge.outV, select('payer'))` fails with `Vertex id could not be resolved from mergeE` if the selection is a map. Nothing is written. The fallback and TinkerGraph
search by that map. Release 0.2.0 refuses it too.

**Cause.** `WriteBuilder` assumes that a selection yields a vertex or an id, and the executor cannot search by a computed map.

**Attempt.** The plan was to use the fallback unless the selection is a label of vertices. Its tests showed that the fallback, like TinkerPop, refuses a selected id, which the executor
accepts. That would have broken batches of ids that work in 0.2.0, so it was not made. A fix needs ids on the fallback first.

**Test.** `KnownQueryIssuesTest.findsAnEndpointOfMergeEByASelectedMap`, expected to fail.
