# A snapshot upsert of an edge is duplicated if storage does not test its equality

- **Found by:** an independent model that tested transactions.
- **How it showed:** Two transactions ran `outE().order().by('time', desc).limit(10).has('ref', 'r')`, found nothing, and each added that edge. So did a time range
  followed by `where(values('ref').is('r'))` or `inV().has('name', 'b')`.
- **Cause:** `ReadSet.mayPrecedeAddition` tells an upsert from a check of recent edges by the filters that are sent to storage.
- **Fix:** `EdgeUpsertDetector` looks at the request: `addE()` is a later branch of `coalesce()`, or a read of edges is tested for equality with a
  value or a step label that recurs in the request. No read of such a request is exempt. The first version looked only at the arguments after `addE()`, and
  a second independent model found six spellings that it missed.
- **Rejected:** Validating every such read would starve checks like `inE().has('time', gte(t)).outV().has('flagged', true)` at a busy
  vertex, which snapshot isolation exists for.
- **Second fix:** The detector missed a look-up in an earlier request of `g.tx()`, a computed value, and a test that is no equality. `WindowReads` now keeps
  every such read, and the commit evaluates the later steps on the added edge and its neighbor, on both paths. If they would have found it and found
  nothing else, the range is validated. If that is undecided, the pair of vertices is, which stops an equal request without starving a busy vertex.
- **Third fix:** A later tester's look-up was `values('refund').count()` or `sum()`. A final `values(key)` now counts as a filter, as does the `by(key)` of `order()` or `dedup()` before an aggregate, and a sum over no values
  is validated like a count of 0.
- **Still open:** Two upserts that add edges to different neighbors, after a test in the client, a test of the neighbor, or one that the commit cannot evaluate.
  For a test in the client, the server receives the same requests as from two checks of recent payments, which must not conflict, so no rule separates them.
- **Cost:** A check that is written as `coalesce(check, addE())` conflicts as under the default isolation. Any other that neither rejects the added edge nor aggregates conflicts
  with a concurrent edge between the same two vertices, and may read the neighbor in one more round trip.
  Beside 12 clients that added edges between that same pair, one of six such writes timed out after 2 s; the manual's example and checks by `sum()` or of the neighbor never did.
- **Tests:** `ConcurrentUpsertTest.validatesTheWindowOfASnapshotUpsert` and `validatesAWindowThatAnEarlierRequestRead`.
  `SnapshotEdgeCheckTest.refusesTheSecondUpsertWhoseClientTestsTheWindow` is expected to fail.
