# Writes that read a property starve a searching write that sets it

**Found by** an independent model that tested the priority of plain writes.

**How it showed.** Beside 48 clients whose payments check an account, a write that finds it by phone and changes it reached its timeout of 8 s. Release 0.2.0 has no such starvation with 16 clients.

**Cause.** By the code, `PrepareService.precedes` puts every write without a search first, also for ordinary key locks.

**Fix.** None tried yet. The priority is needed only for search locks, but wait-die must keep one order across both kinds.

**Tests.** `verification/known-issues/readers_starve_searching_write.py`, which is expected to fail.
