# A long transaction was told that another had added a result to its search

- **Found by:** an independent model that tested transactions. No release had the bug.
- **How it showed:** A `g.tx()` with a search stayed open for 25 s beside heavy writes of another label. Its commit advised narrowing the search.
- **Cause:** Storage had collected the history since the snapshot. That, a timeout and a failed read all counted as a match.
- **Fix:** Each has its own message. The commit still fails as `RETRYABLE`, since a match cannot be ruled out.
- **Test:** `SearchIsolationTest.reportsCollectedHistoryAndNotAnAddedResult`.
