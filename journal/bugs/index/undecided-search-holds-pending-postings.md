# An undecided search kept resolved writes among an index replica's candidates

**Found by** simulator seed 731657, the only failure of the first 20,000 ordinary seeds of a run: a replica returned postings of values that a vertex no longer had.

**Cause.** A replica keeps the pending writes of its pulls until the partition's oldest undecided transaction is newer than they are. A write that
searches is prepared in every partition, also without mutations. Its decision was lost, and since no read waits for such a participant, it stayed
undecided after the writes had stopped. The stored postings were exact, and a front server verifies each candidate, so no answer was wrong.

**Fix.** Only transactions with mutations hold pending postings back. The simulator's check is unchanged.

**Cost.** A pull passes over the undecided participants without mutations that precede the first with one.

**Test.** `LockTableTest.findsTheSameConflictsAndWritersAsAFullSearch`. The seed fails before the change and passes with it.
