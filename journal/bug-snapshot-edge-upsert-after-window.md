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
- **Still open:** a look-up and an addition in separate requests of `g.tx()`, a compared value that the request computes, and a test that is no equality, outside `coalesce()`. An exact rule must
  evaluate the later steps on the added edge and its neighbor, on both paths.
- **Cost:** A check that is written as `coalesce(check, addE())` conflicts as under the default isolation.
- **Tests:** `ConcurrentUpsertTest.validatesTheWindowOfASnapshotUpsert`. `SnapshotEdgeCheckTest.refusesTheSecondUpsertWhoseWindowWasReadByAnEarlierRequest`
  is expected to fail.
