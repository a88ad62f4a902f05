# A write did not conflict with one that added a result to its search

A documented limit of 0.2.0, which an independent model that checked the manual's limits reproduced.

- **Symptom.** Under `serializable`, two writes that each required an empty search both committed in 95 of 100 races.
- **Cause.** A commit validated a search's hits, but nothing stood for the elements that it had not found.
- **Fix.** Under feature version 3, a prepare record carries the transaction's searches to every partition. The leader tests them against its
  change log (`SearchValidation`) and its pending writes, and tests later writes against them until the outcome is applied (`SearchLocks`).
  Recovery of more than 16 participants has three deciders, since 24 participants already sent 552 fences.
- **Rejected.** Repeating the search before the commit: both writes can repeat before either prepares. Testing a property write without its
  row: every write of `status='active'`, on any label, would conflict with `mergeV([phone: p, status: 'active'])`. Taking each new row above
  1 KiB for a match, because the change log lacks its value: inserts of such rows would starve all searching writes, so the row is read.
- **Kept.** `UpsertGuard`, for clusters that are not finalized and transactions that span the finalization.
- **Cost.** A searching write logs two entries in every partition, needs all of their leaders, and can starve beside a stream of matches.
  Writes by id or by a unique value send nothing new.
- **Tests.** `SearchIsolationTest` forces the interleavings at a leader; `PhantomTest` has finalization, limits, participants and recovery;
  `ConcurrentUpsertTest` has both paths in `g.tx()`. The simulator replays every search at its commit, and the fault runner races searching
  writes. Each `phantom-*` deliberate bug was caught.
- **Replaced test.** `ConcurrentUpsertTest.countsBetweenWritesDoNotConflict` required two transactions to commit although each had counted the
  label that the other extended. Its successor requires the second to fail.

## Measured cost

Commits 157de41f and 93aa51a6 ran alternately, three times each, on a virtual machine with 32 cores: 2 front, 3 storage and 2 index processes, 24 partitions.
Each upsert created a vertex, from 16 closed-loop HTTP clients. No request failed.

| | Before | After |
| --- | --- | --- |
| `bench run --rate 5000` on 300,000 edges: operations/s per core | 1,488 to 1,550 | 1,554 to 1,589 |
| Its write p99, ms | 8.9 to 10.4 | 9.3 to 9.7 |
| `mergeV` by a non-unique index, per second | 2,258 to 2,343 | 1,338 to 1,437 |
| Its median, ms | 6.7 to 6.9 | 11.4 to 11.9 |
| `mergeV` by a unique index directly afterwards, per second | 3,007 to 3,289 | 2,786 to 2,823 |
| The same on a new cluster | 2,885 and 2,965; 564 in a disturbed run | 2,759 to 3,094 |
