# Writes that read a property starved a searching write that sets it

**Found by** an independent model that tested the priority of plain writes. No release had the bug in this form.

**How it showed.** Beside 48 clients whose payments check an account, a write that finds it by phone and changes it reached its timeout of 8 s.

**Cause.** The [fix for starved inserts](stream-of-searching-writes-starved-insert-that-matched-their-search.md) ordered every write without a search first, also for key locks. Below that lay
two older faults: each attempt had a new age, so it was always the youngest in wait-die, and new readers of a key overtook a waiting writer.

**Fix.** The order is by age alone again. A leader rejects with `READ_LOCKED` if the older holder only reads, and the coordinator then prepares the same
snapshot again under the first attempt timestamp. `WaitingWriters` excludes younger readers, of keys and of searches, while any writer waits.

**Rejected.** Any fixed order of classes starves the last class. Waiting against the order until a timeout delays each race of upserts by that timeout.
An age that spans the front server's retries would not help `g.tx()`.

**Cost.** Such a writer needs a few rounds of prepares, and the loser of a race of upserts may need one more. Before finalization, only the exclusion applies.

**Tests.** `WriterStarvationTest`; five of its six cases failed before. `SearchIsolationTest.searchNeverWaitsForAnUndecidedWriteWithoutASearch` asserted
the order of classes, and `youngerWriteWithoutASearchNeverWaitsForAnUndecidedSearch` replaces it.
