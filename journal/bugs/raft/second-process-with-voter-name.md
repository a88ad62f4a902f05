# A second process with a voter's name stopped the cluster

Found by an independent model that tested membership changes.

**Symptom.** While one of three voters was down, a process with the name of a running one started by mistake. It did not exit, and all
requests failed, also after it was killed.

**Cause.** Raft took the newest sender's address for a name and logged its incarnation, so the real voter no longer counted.

**Fix.** Raft ignores a sender at an unregistered address while another process of that name has sent within 3 s on an open connection.
The second process sends its heartbeat to all voters, and exits on the refusal. Opening no replica before the admission
was rejected, because the election that admits a name may need that replica.

**Cost.** After a power failure, a voter at a new address is heard up to 3 s later.

**Tests.** `AddressChangeTest.secondProcessOfAVoterExitsWhileAnotherVoterIsDown`, which failed before the fix.
