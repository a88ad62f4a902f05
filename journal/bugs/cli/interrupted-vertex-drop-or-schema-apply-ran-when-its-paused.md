# An interrupted `vertex drop` or `schema apply` ran when its paused front server resumed

Found by an independent model that tested the operator's tools.

**Symptom.** The operator had repeated both commands elsewhere. The resumed server dropped the recreated vertex, and restored
a shorter expiry rule that deleted 50 payments.

**Cause.** These operations ignored the disconnect of their client. `vertex drop` also resent its first request after an
unknown outcome.

**Fix.** Both check for the disconnect before each attempt to change anything. The commands, and also `node decommission` and
`cluster recover`, send `Expect: 100-continue`, so a server that is already paused never gets their body. `vertex drop`
reports an unknown outcome of its first request. Preconditions in the requests were not chosen, since 0.2.0 refuses unknown
fields.

The same tester suspected `graph repair` and `cluster upgrade finalize`. Both, and also `node decommission` and `cluster recover`, ignored
a disconnect on the server. They now check for it just before each change; a repair does so before each batch and each discarded replica. The
repairs and the finalization also send `Expect: 100-continue`, with `{}` as the body if they have none.

A proxy that did not pass the disconnect on could still deliver a request late. These requests now carry leases in a header, which 0.2.0 ignores. A front server
that finds no lease of its own from the last 5 s runs nothing and returns a new one. A lease is a reading of the server's monotonic clock, so it needs neither synchronized
clocks nor a metadata leader, which `cluster recover` lacks. The command sends all that it has collected, since a load balancer may alternate between servers. After an unknown
outcome it waits until they have ended, and only then retries or exits.

Another tester found that leases collected one attempt at a time all expired within one rotation of a round-robin balancer, with 12 front servers and a round trip
of 250 ms. After a second refusal, the command now asks for 16 to 100 leases at once, with requests for the cluster id, which are harmless on 0.2.0.

**Cost.** Three more round trips per request, and up to 5 s after a lost connection. The request of a command that is killed can still start within 5 s.

**Test.** `DelayedCommandTest`, `AdminClientTest.collectsLeasesBehindARoundRobinLoadBalancer` and `collectsLeasesOfManyServersBeforeTheyExpire`,
`ExpiryTest.runsNoCommandWhoseClientDisconnectedWhileTheFrontServerWasPaused`, `VertexCommandTest`,
`OperatorCommandFaultTest`, `ReplicaComparisonTest.cancelledRepairChangesNothing` and
`AdminClientTest.completesNoFinalizationRequestUntilTheServerAsksForItsBody`.
