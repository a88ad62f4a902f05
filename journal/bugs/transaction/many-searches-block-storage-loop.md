# Many searches beside a large write blocked storage loops

Suspected by an independent model that read the search locks, and then reproduced. No release had the bug.

**Symptom.** Beside updates of 30,000 vertices, 64 clients sent writes with 60 searches of the updated property, none of which matched. An unrelated write took up to 4.6 s, and searches failed as `RETRYABLE:`.

**Cause.** A leader tests each pending mutation against each condition of each searching write, on its loop and in one task.

**Fix.** The front server merges the conditions that differ only in the operands of one `eq` or `within`. The result conflicts with exactly the same writes, and takes one hash lookup per value.

| Searches, in one run each | Slowest unrelated write before | After |
| --- | --- | --- |
| 16 clients, `eq` | 2.3 s | 0.8 s |
| 64 clients, `eq` | 4.6 s | 0.4 s |
| 16 clients, `between` | Not measured | 2.3 s |
| 32 clients, `between`, without the optimizing compiler and at a load average of 150 | Not measured | 25 s, against 1.4 s if the searches write nothing |

**Second fix, for ranges.** `WriteIndex` sorts the written values of a tested key once, per class, and finds those within a range or prefix by binary search. Only their writes are tested
as before, so the conflicts are the same. A leader keeps one index per pending transaction of 32 values or more, and builds one per slice of history for four searches or more.
With 32 clients and `between`, at a load average of 200, the slowest unrelated write took 26.9 s before, and 0.4 s and 0.3 s after.

**Third fix.** An update that passes a filter of each search, but matches none because of its label or another key, is still tested against each one, and so is any update of a key with only `within`, `without`, `neq` or a term. With
`has('status', 'open')` in each search and in the update, the slowest unrelated write took 3.5 s, against 1.5 s in the control. Assuming a conflict beyond a budget, as for [words](../verification/word-search-blocks-storage-loop.md), was rejected
unbuilt: a bulk load would then starve searching writes that it does not match. Such pairs are now tested [in slices](../../decisions/search-lock-slices.md).

**Cost.** About 30 bytes per indexed value while its transaction is pending, which no account covers. No format changes.

**Tests.** `SearchWidenerTest.commitValidatesOneConditionForSearchesOfManyValues` and `SearchIsolationTest.sixtyRangesBesideALargeWriteCostAboutAsMuchAsOne` failed before their fixes.
`SearchWidenerTest.exactMergeConflictsWithTheSameWrites`, `WriteIndexTest` and `SearchIsolationTest.manyRangesConflictExactlyWithTheLargeWritesThatMatchOne` check that no conflict is missed.
`SearchIsolationTest.testsManyPairsOfWriteAndSearchInManyTasks` failed before the third fix.
