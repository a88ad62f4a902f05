# A loss undid the end of an index build, and splits waited for ever

Found by the simulator (seed 44100248 with `--lose-majority`). A model's review noted that the simulated operator had been changed instead of the product.

**Cause.** Only `schema apply` finished a build, and its command had long returned.

**Fix.** When a recovery ends or a front server starts, the running front server with the lowest name finishes the open builds (`BuildResumer`). It never drops an index that the data violates, since a concurrent command
would then miss the failure and exit with 0. The simulated operator no longer applies the schema again.

**Cost.** A command that runs across a recovery shares its steps with that server. They are idempotent.

**Test.** `RecoveryTraceTest.finishesTheBuildsThatARecoveryLeavesOpen`. The seed has another execution by now.
