# The executor and the fallback differ on a match of mergeV() that changes before its turn (open)

**Found by** the fuzzer of writes with side effects, in the release check.

**How it shows.** With two vertices that have `z=1`, `mergeV([z: 1]).V('p', 'q').property('z', 2).count()` gives 4 on the executor and 2 on the fallback.

**Cause.** The executor finds all matches once. The fallback tests each at its turn, as both do for `V().has('z', 1)`.

**Attempt.** None; it was found during the release check, which a fix would have had to repeat. Either the executor must test each match again before `onMatch`, or
the fallback needs its own subclass of TinkerPop's merge step.

**Test.** `KnownQueryIssuesTest.emitsTheSameMatchesOfAMergeOnBothPathsIfAWriteChangesALaterOne`, expected to fail.
