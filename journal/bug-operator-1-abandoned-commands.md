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

**Cost.** One more round trip per request. A server that is paused just after it asked for the body, behind a proxy that does
not pass the disconnect on, can still run the request late. It gets the bytes of a live client, so only a precondition or a deadline in the request
could help; neither was built. `KnownOperatorIssuesTest.refusesTheDropOfAFailedCommandThatAProxyDeliversLate` is expected to fail.

**Test.** `ExpiryTest.runsNoCommandWhoseClientDisconnectedWhileTheFrontServerWasPaused`, `VertexCommandTest`,
`OperatorCommandFaultTest`, `ReplicaComparisonTest.cancelledRepairChangesNothing` and
`AdminClientTest.completesNoFinalizationRequestUntilTheServerAsksForItsBody`.
