# `graph verify` skipped healthy replicas during `schema apply`

Seen once by an independent model that tested the operator's tools; the test below reproduced it in the simulator.

**Symptom.** The command named running nodes as not compared.

**Cause.** A follower closes its read gate when it applies a schema change, and refuses the pins that wait there. Each follower was asked once.

**Fix.** A follower that refuses is asked three times, 50 ms apart.

**Cost.** A backup or an audit takes at least 100 ms longer per snapshot while a running replica cannot serve.

**Test.** `OperatorCommandFaultTest.verifyComparesAllReplicasDuringSchemaChanges`, which failed before the fix.
