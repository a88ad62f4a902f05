# One paused front server blocked every job for 10 minutes

**Found by** an independent model that tested backups and loads.

**How it showed.** With a front server stopped by SIGSTOP, `load` failed after 600 s, and `backup create` and `export` blamed a healthy replica.

**Cause.** The only timeout was that of the whole response, and the retry timeout counted the blocked attempt.

**Fix.** A call that has waited for 2 s probes its server, and fails when a probe gets no response within 15 s. This covers audits, which have no timeout. Retry timeouts start at the first failure.
The first version probed per call, so each rotation back to the paused server would have waited again. The client now remembers the timeout until a probe succeeds.

**Cost.** A paused server still delays a job by about 20 s. Behind a load balancer, a probe may reach another server than its call.

**Tests.** `AdminClientTest.continuesOnAnotherServerWhenOneIsPaused`, which timed out before.
