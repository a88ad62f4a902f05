# A labeled null fails on the fallback

**Found by** an independent model that tested clients and queries. `g.V().as('a').constant(null).limit(50).as('b')` is refused with the text of a
`NullPointerException`. It gives no wrong answer, and `constant(null).as('b')` works.

**Cause,** inferred from the message: TinkerPop's traverser for labeled paths calls `equals` on its value when a filter adds a label to a path that is not empty.

**Open.** Requiring whole paths in each query with a null and a label would avoid that traverser. It was rejected without a trial, because traversers
would then no longer merge, and loops with `coalesce(..., constant(null))` that finish today would take exponential time.

**Test.** `KnownQueryIssuesTest.labelsANullAtAFilterAfterAnEarlierLabel`, expected to fail.

**A null in a path can equal zero,** as a model found when it read TinkerPop's source for another fix. `ImmutablePath.equals` takes its own null for any value, so only the
hash codes separate two such paths, and those are equal for null, `0` and `''`. On the fallback, `inject(null, 0).constant(1).barrier().path()` returns the first path twice,
while the executor returns both. `inject(0, null).constant(1).path().dedup()` returns one path on both. The class has no public constructor, and each traverser class
creates it directly, so a fix for either bug replaces the traversers of every query with a label or a path. That was not tried. A canonical form of paths with an exact `equals` fixed
`dedup()`, but was undone: `groupCount()` then lost one of its two groups in the result map, and `aggregate()` still joined the paths.
`KnownQueryIssuesTest.keepsPathsWithNullAndZeroApartInABarrierOfTheFallback` is expected to fail.

The first model also found that `aggregate()` reorders a list of values, as it does in TinkerGraph. The manual named only `barrier()`, and now names both.
