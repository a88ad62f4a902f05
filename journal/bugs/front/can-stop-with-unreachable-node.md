# `CAN STOP` and `/health` counted a node that no peer could reach

Found by an independent model that tested the procedures of the manual.

**Symptom.** An index node with a certificate for the wrong host name was healthy and `ready`. Stopping the other replica, as `CAN
STOP` allowed, failed all searches.

**Cause.** Readiness needed only outbound connections, and `StopCheck` ignored the failing links in the heartbeats.

**Fix.** A storage or index node is ready only if a probe has reached it in the last 5 s. `CAN STOP` requires that every front server
reaches a remaining replica, and that a majority of the remaining storage replicas is connected.

**Cost.** A starting index node is ready up to a second later.

**Tests.** `StopCheckTest` and `NodeHealthTest.nodeThatNoProbeReachesIsNotHealthy`, which failed before the fix.
