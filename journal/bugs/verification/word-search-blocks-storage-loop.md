# Word searches in a write blocked storage loops for seconds

- **Found by:** an independent model that tested the validation of searches. No release had the bug.
- **How it showed:** Beside one overwrite per second of a 1 MB text, writes with 60 `call('search')` steps stopped a loop for 3 to 7 s, and
  2% of unrelated writes failed.
- **Cause:** Search locks and search validation split each written text on the loop, once per search and per run of an admission.
- **Fix:** `WordTestBudget` splits a text once for all searches, and assumes a match beyond 64 KiB of text per task. Locks act on that assumption.
  Validation does not, since a stream of long texts would starve every searching write: it tests the row on another thread, with a budget
  of 16 MiB for one read per partition at a time.
- **Cost:** A word search in a write and a pending write of more text than the budget wait for each other or retry, even without a match.
  Validation also reports a conflict beyond the large budget, or for a long text while another read has that budget.
- **Tests:** `SearchIsolationTest.assumesThatAPendingWriteOfMuchTextMatchesAWordSearch` and `assumesThatALongTextMatchesAPendingWordSearch`,
  which fail without the fix, and `testsCommittedTextsOfAnyLengthExactly`.
