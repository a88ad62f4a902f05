# Conditions before `dedup()` took time for each pair of edges at a hub

- **Found by:** an independent model that tested query fixes.
- **How it showed:** At a vertex with 6,000 edges each way, `not(where(lt('p')).by('opt'))` and conditions with `math()` or `project()` took 5 to 10 s.
  0.2.0 took 0.04 to 0.3 s. The results were right.
- **Cause:** The [fix for skipped errors](error-of-pruned-pair.md) tested every pair for which it could not rule out an error.
- **Fix:** `PairCondition` also rules out errors for absent operands, and for chains of `select()`, `project()`, `math()` and `where()`.
  After another tester's timeouts, that includes a filter within the chain, and a `by()` that combines both edges.
- **Failed attempt:** A limit of 100,000 such tests per query restored the speed, but skipped errors past it.
- **Cost:** A divisor that depends on both edges, as in `(q - p) / (q + p)`, and an alternative of `or()` that would fail if it ran, take one test per pair.
- **Test:** `ExecutorWorkTest.boundsTheSearchForErrorsBeforeDedup` and `testsEachPairOnceIfAConditionMayFail` bound the work units.
- **Open, and a regression from 0.2.0:** `ExecutorWorkTest.boundsTheSearchForErrorsOfADivisorThatDependsOnBothEdges` is expected to fail. A sum of positive
  amounts is never zero, so a test of signs would cover `q + p`. It was rejected without a trial: it leaves every other divisor, and each row with an amount
  of zero or less would read its list again, which is slower than today.
