# A snapshot upsert of an edge is duplicated if storage does not test its equality (not fixed)

- **Found by:** an independent model that tested transactions.
- **How it showed:** Two transactions ran `outE().order().by('time', desc).limit(10).has('ref', 'r')`, found nothing, and each added that edge. So did a time range
  followed by `where(values('ref').is('r'))` or `inV().has('name', 'b')`.
- **Cause:** `ReadSet.mayPrecedeAddition` tells an upsert from a check of recent edges by the filters that are sent to storage.
- **Why it is open:** No fix was built. Validating every such read would starve checks like `inE().has('time', gte(t)).outV().has('flagged', true)` at a busy
  vertex, which snapshot isolation exists for. An exact rule must evaluate the later steps on the added edge and its neighbor, on both paths.
- **Test:** `SnapshotEdgeCheckTest.refusesTheSecondUpsertWhoseEqualityTestFollowsALimit`, which is expected to fail.
