# HAProxy sent half of the clients only to a dead front server while none was healthy

Found by an independent model that followed the manual as a user.

**Symptom.** Those clients got a closed connection on each attempt instead of `RETRYABLE`.

**Cause.** The fallback backend hashed the source address without checks, so a redispatch selected the same server.

**Fix.** It uses consistent hashing, with which a redispatch selects another server, and checks that the admin port accepts
connections.

**Cost.** One more check per server.

**Test.** `LoadBalancerTest.skipsADeadServerWhileNoneIsHealthy`.
