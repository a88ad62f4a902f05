# On the fallback, a loop before a write took exponential time

- **Found by:** the model that made the [earlier fix](merged-traversers-before-write.md). Another model measured it, and found the wrong
  writes while it read that code.
- **How it showed:** See the table. Also, a sack with a merge operator was added to itself, and a test missed the write for an equal traverser before
  `local(property(...))` and, on both paths, in a leading `until()` or `emit()`.
- **Cause:** Every merged traverser was split into all its paths. `local()` did not count as a write, and a leading test ran on a whole batch or bulk.
- **Fix:** `BulkSplitter` stops splitting once a copy has not reached the write, since the other copies would see the same graph. Nothing is split in a
  child traversal if sacks merge. A leading test takes one traverser at a time.
- **Cost:** One more traverser per vertex and iteration.
- **Test:** `QuerySemanticsTest.mergesThePathsOfALoopThatReachNoWrite`, and the cases "A test sees the write" and "A loop before a write".

Seconds for a loop with 3^n paths, of which three reach the write; one run each on a busy host, with a timeout of 5 s:

| Loop | Version | n = 8 | 12 | 14 | 36 |
| --- | --- | --- | --- | --- | --- |
| `until(hasId(v))` | 0.2.0 | 0.13 | 0.19 | 0.12 | 0.09 |
| | Before | 0.77 | Timeout | Timeout | Timeout |
| | After | 0.14 | 0.26 | 0.18 | 0.20 |
| `emit().times(n).hasId(v)` | 0.2.0 | 0.20 | 0.64 | 2.12 | Timeout |
| | Before | 0.24 | 1.96 | Timeout | Timeout |
| | After | 0.16 | 0.12 | 0.13 | 0.08 |

A loop with a `skip()` still took exponential time, since every copy reached the range and so none ended the splitting. Now only a copy that the range drops
continues it (`SkipCounter`); `QuerySemanticsTest.mergesThePathsOfALoopWithASkipBeforeAWrite` has that loop. A side effect in a child traversal
is defined to run once per traverser, so it takes each path separately with or without a write, as `local()` does in TinkerPop.
