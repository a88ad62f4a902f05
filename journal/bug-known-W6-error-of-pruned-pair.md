# The executor missed the error of a condition before `dedup()`

- **Found by:** the author of the optimization, a model, who recorded it in this journal.
- **How it showed:** With a string as the amount of an earlier edge, `math()` failed on the fallback, while the executor returned a count.
- **Cause:** A row tests only the edges that no earlier row has passed, which may be none.
- **Fix:** Each row also tests one edge that has passed. An invalid value of either the row or the edge now fails on both paths.
- **Other options:** An error that only one pair has, such as a division by the difference of two amounts, can still be skipped. Finding it takes
  testing all pairs, which is the quadratic work that the rule exists to avoid. Every returned result has a path on which all conditions hold.
- **Cost:** One more test per row.
- **Test:** `QuerySemanticsTest.failsForAnInvalidOperandOfARowThatReachesNoNewEdge`.
