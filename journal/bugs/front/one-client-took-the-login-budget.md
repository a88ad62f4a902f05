# One client took the whole budget before a login, and evictions exceeded the connection limit

Found by a model tester of this release's changes (t-front-5 and -7).

- **How it showed:** One connection that sent pings made 20 of 20 JavaScript transactions of 100 writes fail. With 100 idle connections past a limit of 8, the server served 108.
- **Cause:** One account could take all shared units. A refused connection could be evicted, which admitted another although no slot became free.
- **Fix:** Pings and pongs take no units, and a connection may send 32 before its login. An address holds at most half of the shared units. Only a connection with a slot can be evicted.
- **Rejected:** A cap per connection refuses large bursts, and a reconnect renews it. Taking units from the largest holder frees nothing, since a flood's units belong to closed connections.
- **What remains:** A flood of messages from the client's own address, as behind a load balancer, or from two others, still leaves it 64 units.
- **Tests:** `UnauthenticatedBudgetTest`, `AccessTest.closesAConnectionThatFloodsPingsWithoutALogin`.
