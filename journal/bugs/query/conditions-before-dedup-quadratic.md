# Conditions before `dedup()` took time for each pair of edges at a hub

- **Found by:** an independent model that tested query fixes.
- **How it showed:** At a vertex with 6,000 edges each way, `not(where(lt('p')).by('opt'))` and conditions with `math()` or `project()` took 5 to 10 s.
  0.2.0 took 0.04 to 0.3 s. The results were right.
- **Cause:** The [fix for skipped errors](error-of-pruned-pair.md) tested every pair for which it could not rule out an error.
- **First fix, in 0.3.0:** `PairCondition` also ruled out errors for absent operands, for chains of `select()`, `project()`, `math()` and `where()`, for a filter within such a
  chain, and for a `by()` that combines both edges. A divisor that depends on both edges, as in `(q - p) / (q + p)`, still took one test per pair.
- **Failed attempts:** A limit of 100,000 such tests per query restored the speed, but skipped errors past it. A test of signs would cover `q + p`; it was rejected without a
  trial, because it leaves every other divisor.
- **Fix:** `PairCondition` is deleted, with the analysis of divisors and connectives that served it. A pair whose edge has passed cannot add a result, and is not tested.
- **Cost:** The executor does not report the error of such a pair, while the fallback does. The manual already left that open for a value that `limit()` discards, and now says the same of `dedup()`.
  A result that is returned is unchanged, and an error of a pair that could add a result is still reported.
- **Test:** `ExecutorWorkTest.boundsTheTestsOfAConditionBeforeDedup` and `boundsTheSearchForErrorsOfADivisorThatDependsOnBothEdges` bound the work units.
  `failsForAnErrorOfAPairThatCanAddAResult` and `QuerySemanticsTest.failsForAnErrorOfOnePairUnlessDedupDiscardsIt` have the errors that remain.
