# An outage ended the follower, or left it on a dead front server

**Found by** a model that tested release 0.4.0.

**How it showed.** Behind HAProxy with TLS, an outage ended `backup follow` and `changes tail` (user-1, libraries-5). Neither used a front server that was down at its start (feed-3).

**Cause.** Every `SSLHandshakeException` was final, and the front servers were listed once.

**Fix.** Only a certificate error or a fatal alert is final, and status 429 is retried. `ServerDiscovery` repeats itself in the background, and probes the servers that were down if no status arrives. The feed's commands, `load`, the jobs and the
restore share both. Commands that have an end keep their documented timeouts, and are resumed after a longer outage.

**Cost.** One status request every 5 s per running command.

**Tests.** `AdminClientTest.retriesAConnectionThatEndsDuringTheTlsHandshake`, `retriesWhenAProxyLimitsTheRequestRate` and `movesToAFrontServerThatWasDownAtTheStart`.
