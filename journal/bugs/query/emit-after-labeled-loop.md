# The executor gave `emit()` after a labeled loop to the next loop

- **Found by:** an independent model that compared the executor with TinkerGraph. Release 0.2.0 has the bug.
- **How it showed:** `inject(1).repeat(math('_+1')).times(2).as('x').emit().repeat(math('_*10')).times(1)` returned 3 and 30, not 20 and 30.
- **Cause:** `RepeatBuilder` ended a loop at `as()`, which adds no step in TinkerPop, so a following `emit()`, `until()` or `times()` still modulates that loop.
- **Fix:** That spelling runs on the fallback.
- **Test:** `QueryPlanTest.namesTheStepThatCausesAFallback`.
