# A front server that could not expire anything kept its leases

Found by an independent model that tested operator commands.

**Symptom.** Expiry stopped in some partitions while one front server reached only a minority of the storage nodes.

**Cause.** Its lease requests were forwarded, but its cluster map stayed without the new rule, and it yielded only if it knew a rule. A server whose rounds all
failed never yielded either.

**Fix.** The priority is lower without a confirmed time, and for two minutes after three failed rounds.

**Cost.** A server whose rounds keep failing takes its leases back every two minutes, which pauses those partitions for up to a minute.

**Tests.** `VertexRemovalTest.expiresWhileAFrontServerReachesOnlyAMinority` and `expiresWhileAFrontServerRenewsLeasesButCannotScan`.
