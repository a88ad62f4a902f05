# One client took the whole budget before a login, and evictions exceeded the connection limit

Found by a model tester of this release's changes (t-front-5 and -7).

- **How it showed:** One connection that sent pings made 20 of 20 JavaScript transactions of 100 writes fail. With 100 idle connections past a limit of 8, the server served 108.
- **Cause:** One account could take all shared units. A refused connection could be evicted, which admitted another although no slot became free.
- **Fix:** Pings and pongs take no units, and a connection may send 32 before its login. An address holds at most half of the shared units. Only a connection with a slot can be evicted.
- **Rejected:** A cap per connection refuses large bursts, and a reconnect renews it. Taking units from the largest holder frees nothing, since a flood's units belong to closed connections.
- **The fix was not enough:** A second model tester sent requests instead of pings from behind the shipped HAProxy, where all clients have one address. 10 of 10 transactions lost 100 writes, and their `commit()` stored the rest; 0.4.0 passed.
  A connection that finds no shared unit now takes one of 32 reserves of 1,024 units, which return at its close. Raising the 64 unshared units instead would have divided the count of connections without a login by eight.
  The cost: up to 32,768 more units of memory, and a reconnect buys 1,024 units of processor time instead of 64.
- **What remains:** During such a flood, a burst of over 1,024 units is closed, and so is one that 32 later bursts overtake before its login. Without a flood the limit is 32,768.
  A third model tester showed that with 120 concurrent transactions beside the flood: 2 to 33 committed in part per run, and none on 0.4.0, which a flood could end instead.
  The server then records no refusal, so a `commit()` on the driver's next connection stores the rest (`AccessTest.commitsNothingAfterAConnectionWithAWriteWasClosedBeforeItsLogin`, expected to fail).
  Refusing each further request on the open connection would fix that, but must bound the output too. It has not been tried.
- **Tests:** `UnauthenticatedBudgetTest`, `AccessTest.closesAConnectionThatFloodsPingsWithoutALogin`.
