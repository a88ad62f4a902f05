# The executor missed the error of a condition before `dedup()`

- **Found by:** the author of the optimization, a model, who recorded it in this journal.
- **How it showed:** With a string as the amount of an earlier edge, `math()` failed on the fallback, while the executor returned a count.
- **Cause:** A row tests only the edges that no earlier row has passed, which may be none.
- **Fix:** `PairCondition` splits a condition into terms whose errors are due to the row alone or to the edge alone. A row evaluates every term with
  one edge that has passed, and tests its whole list if a term fails. An edge for which a term fails, and every edge of a condition without such
  terms, is tested by each row, but emitted only once.
- **Failed attempt:** The first fix tested one passed edge per row. It missed a division by the difference of two amounts, and an error in the second
  alternative of `or()`.
- **Cost:** One more test per row and per edge. A condition without such terms takes [one per pair](conditions-before-dedup-quadratic.md).
- **Test:** `QuerySemanticsTest.failsForAnInvalidOperandOfARowThatReachesNoNewEdge`, and `failsForAnErrorOfOnePairBeforeDedup`, whose seven conditions
  all returned a count before. `ExecutorWorkTest.failsForAnErrorOfOnePairAtALargeHub` has errors after 200,000 pairs.
- **Undone in 0.4.0,** with these tests, because that cost [timed out at a hub](conditions-before-dedup-quadratic.md).
