# `cluster recover` gave up while nodes were still starting

Found by an independent model that tested membership changes.

**Symptom.** Directly after a restart of all nodes, it exited at once with "One of the unreachable nodes holds the last replica".

**Cause.** That outage ended the command even if the operator had not declared those nodes lost.

**Fix.** The command waits 20 s for them, as for other unreachable nodes.

**Cost.** The refusal comes 20 s later if they are really gone.

**Tests.** `AdminClientTest.recoveryWaitsForAStartingNodeThatHoldsTheLastReplica`, which failed before the fix.
