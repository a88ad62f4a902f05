# Sacks with a merge operator were doubled, or not merged

- **Found by:** an independent model that tested query fixes.
- **How it showed:** On a diamond, `withSack(1,sum).V(a).out().out().barrier().property('x',1).barrier().sack()` returned 4 instead of 2, as did `coin()` or
  `order().by(id).values(k)` before the last barrier. With `select(all)` the sacks stayed 1, and `withBulk(false)` counted too many traversers.
- **Cause:** The fallback split a merged traverser into copies that each had the whole sack, and the next barrier summed them. `select(all)` requested whole
  paths, which keep traversers apart.
- **Fix:** With a merge operator, the fallback splits only for the one step that ignores bulk, and `RebulkStep` joins that step's outputs. A query that
  requests merging gets no paths for `select(all)`.
- **Cost:** Such a query behaves as on TinkerGraph: a filter runs once for a merged traverser, and `select(all)` takes an equal value for the same visit.
- **Test:** `QuerySemanticsTest`, cases "The copies of a merged traverser" and "A label's history".

## Copies that stay apart

- **How it showed:** After `addV()` or `addE()`, and in a branch, sort or loop whose condition has an effect, the copies differ or merge inside the step, so
  `RebulkStep` cannot join them. `withSack(1,sum).V(a,a).barrier().addV().label().barrier().sack()` returned 4 instead of 2.
- **Fix:** Each copy carries a `CopiedSack`, which names the split and the copy. A merge takes the sack from the first copy that arrives, at any later step.
- **Other options:** Joining the copies at the next barrier fails for `addV().barrier().label().barrier()`. An identity element for all copies but one
  changes `sack()` on them, and loses the sack if a filter drops that one.
- **Cost:** If two copies have each merged with other traversers before they meet, no operator can separate the sums, and the request is refused. A merge takes
  time for each split that its sack derives from.
- **Test:** The same cases, and `QuerySemanticsTest.refusesToMergeSacksThatOverlapPartly`.

## Emitting loops and `local()`

- **Found by:** an independent model that tested the fix above.
- **How it showed:** `withSack(1,sum).V(a,a).barrier().repeat(addE('z').to(V(b)).outV()).emit().times(2).barrier().sack()` returned 4, 4, 4, 2. With or after a
  write, `local()` gave other sacks than TinkerGraph and than `local(identity())`.
- **Cause:** TinkerPop's `merge` replaces the null tags of its argument by an empty set, and `equals` tells the two apart. The second copy merged in the loop's
  buffer and was then emitted, unequal to the first. `local()` splits a bulk without marks, but the planner marked the copies first if there was a write.
- **Fix:** The buffers of an emitting loop merge a clone of a marked copy. `local()` gets no split of ours, and its input loses its marks.
- **Cost:** After `local(addV())`, a merge counts the sack per copy, as on TinkerGraph. Traversers without marks keep TinkerPop's comparison of tags.
- **Test:** `QuerySemanticsTest`, cases "The copies of a merged traverser" and "local() splits a merged traverser".

## `optional()` with `barrier()`

- **Found by:** an independent model that compared this release with 0.2.0, which was right.
- **How it showed:** Over two parallel edges, `withSack(1,sum).V(a).out().barrier().optional(out().barrier()).barrier().sack()` returned 4 instead of 2.
  The fallback adds such barriers itself, so `optional()` with two hops also ran once per path, and timed out after a loop.
- **Cause:** `PerInputStep` ran the child once per copy if it had any barrier, while the planner marked the copies only for barriers other than `barrier()`.
- **Fix:** Both use one condition, so such an `optional()` gets the whole bulk, as in TinkerPop.
- **Test:** `QuerySemanticsTest`, case "optional() keeps a merged traverser whole".

## No bug: an effect in `emit()`

An independent model that tested these fixes found that `emit(coin(1.0))` and `emit(identity())` give different sacks after the next barrier: 4 and 2 on two
parallel edges. With `identity()` the result is TinkerGraph's, which leaves two equal traversers unmerged, probably by the same change of tags. The split copies do merge.
Merging in both cases would depart from TinkerGraph for loops without any effect, so no change was tried. The first result is what `barrier()` is
defined to give, so the difference is listed in the manual's page on conformance. `QuerySemanticsTest` has both results, in the case "A barrier merges all equal traversers".
