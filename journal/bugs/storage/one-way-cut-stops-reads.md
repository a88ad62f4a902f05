# A one-way cut between zones made partitions unreadable

Found by an independent model that tested resource and network faults.

**Symptom.** With five replicas, 18 of 40 vertices had no successful read while zone a could not open connections to zone b.

**Cause.** The two followers in zone a still received appends, so each accepted a read and waited a second for its barrier. The front
server alternated between them and never reached zone c.

**Fix.** A follower monitors its calls to the leader as a front server does. While it cannot reach the leader, or has fallen behind, it
redirects reads at once.

**Cost.** A follower redirects its reads after 0.35 s of silence from its leader, not after 1 s.

**Tests.** `FollowerReadTest.redirectsAtOnceWhileItsCallsDoNotReachTheLeader`, which failed before the fix.
