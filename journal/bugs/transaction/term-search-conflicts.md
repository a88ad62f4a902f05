# A write after `call('search')` starved beside writes that did not match the search

- **Found by:** an independent model that tested the validation of searches. No release had the bug.
- **How it showed:** Flagging the accounts in 192.0.2.0/24 was `RETRYABLE` until its timeout while devices in 10.0.0.0/8 were added.
- **Cause:** Only the front server could evaluate a term search, so its `SearchCondition` was "has the property".
- **Fix:** The condition carries a `TermFilter`. The front server selects the results with it, and storage tests writes with the same code.
- **Rejected:** Sending the key ranges of the index scan. A fuzzy word has no narrow range, and a scan covers only one of several words.
- **Cost:** A leader tokenizes the written values of a searched property while it validates or locks the search. Above 64 distinct
  searches in one transaction, any value of the property still conflicts.
- **Tests:** `TermSearchValidationTest`, which fails without the fix, and `SearchWidenerTest.keepsTermFiltersUntilTheyAreTooMany`.
