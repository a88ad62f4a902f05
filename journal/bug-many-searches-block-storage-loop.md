# Many searches beside a large write blocked storage loops

Suspected by an independent model that read the search locks, and then reproduced. No release had the bug. **It is fixed for equalities, and open for other conditions.**

**Symptom.** Beside updates of 30,000 vertices, 64 clients sent writes with 60 searches of the updated property, none of which matched. An unrelated write took up to 4.6 s, and searches failed as `RETRYABLE:`.

**Cause.** A leader tests each pending mutation against each condition of each searching write, on its loop and in one task.

**Fix.** The front server merges the conditions that differ only in the operands of one `eq` or `within`. The result conflicts with exactly the same writes, and takes one hash lookup per value.

| Searches, in one run each | Slowest unrelated write before | After |
| --- | --- | --- |
| 16 clients, `eq` | 2.3 s | 0.8 s |
| 64 clients, `eq` | 4.6 s | 0.4 s |
| 16 clients, `between` | Not measured | 2.3 s |
| 32 clients, `between`, without the optimizing compiler and at a load average of 150 | Not measured | 25 s, against 1.4 s if the searches write nothing |

**Still open.** Ranges, and searches that differ in several filters, are tested one by one. Assuming a conflict beyond a budget, as for [words](bug-word-search-blocks-storage-loop.md), was rejected
unbuilt: a bulk load would then starve searching writes that it does not match. The admission of a prepare would have to test in slices.

**Cost.** None measured. No format changes.

**Tests.** `SearchWidenerTest.commitValidatesOneConditionForSearchesOfManyValues`, which failed before the fix, and `exactMergeConflictsWithTheSameWrites`.
`verification/known-issues/range_searches_beside_large_write.py` shows the open part.
