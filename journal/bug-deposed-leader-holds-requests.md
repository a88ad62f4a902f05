# A cut-off leader held requests after its successor led

Found by an independent model that tested the changes to elections. **It is open, and no fix was tried.** Release 0.2.0 has it too.

**Symptom.** After two pauses of 2 s of one follower, the leader was cut off from the other storage nodes. Writes blocked for 6.7 s, against 0.8 s without the pauses.

**Cause.** The leader extends a follower's timeout by that follower's stalls, and so keeps leading. It responds to probes, so the router keeps sending to it.

**To try.** After an attempt's timeout at a reachable leader, ask another replica for its leader and term.

**Test.** `StalledLeaderTest.stepsDownSoonAfterItIsCutOffFromAFollowerThatHasStalledTwice`, which is expected to fail.
