# A labeled null fails on the fallback

**Found by** an independent model that tested clients and queries. `g.V().as('a').constant(null).limit(50).as('b')` is refused with the text of a
`NullPointerException`. It gives no wrong answer, and `constant(null).as('b')` works.

**Cause,** inferred from the message: TinkerPop's traverser for labeled paths calls `equals` on its value when a filter adds a label to a path that is not empty.

**Open.** Requiring whole paths in each query with a null and a label would avoid that traverser. It was rejected without a trial, because traversers
would then no longer merge, and loops with `coalesce(..., constant(null))` that finish today would take exponential time.

**Test.** `KnownQueryIssuesTest.labelsANullAtAFilterAfterAnEarlierLabel`, expected to fail.

The same model found that `aggregate()` reorders a list of values, as it does in TinkerGraph. The manual named only `barrier()`, and now names both.
