# `graph verify` skipped healthy replicas during `schema apply`

Seen once by an independent model that tested the operator's tools; the test below reproduced it in the simulator.

**Symptom.** The command named running nodes as not compared.

**Cause.** A follower closes its read gate when it applies a schema change, and refuses the pins that wait there. Each follower was asked once.
A rebooted node was skipped likewise, because it reset the connection to its previous process.

**Fix.** A follower is asked up to three times, 50 ms apart, unless a call times out.

**Cost.** A backup or an audit takes at least 100 ms longer per snapshot while a replica cannot serve.

**Tests.** `OperatorCommandFaultTest.verifyComparesAllReplicasDuringSchemaChanges` and
`ReplicaComparisonTest.repeatsARefillAfterItsNodeHasStopped`, which failed before the fix.
