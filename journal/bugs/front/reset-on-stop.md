# HTTP clients behind HAProxy lost connections on SIGTERM

Found by an independent model that tested the clients.

**Symptom.** In 18 of 50 stops, one or two connections closed without a response.

**Cause.** HAProxy needed 8 s to stop sending connections, so the port closed under traffic and the kernel reset its accept
queue. Idleness from before the signal also counted as the 0.5 s without a connection.

**Fix.** The shipped configuration checks every 200 ms, and sends no new connection to a server whose `/health` says
`stopping`. The server counts the 0.5 s from the signal. Emptying the accept queue first was not tried: it would only narrow
the race.

**Cost.** A stop takes at least 0.5 s. A client that connects directly as the port closes can still be reset.

**Test.** `LoadBalancerTest.sendsNoNewConnectionToAStoppingServerAndKeepsItsOpenOnes`.
