# A split that followed an early cancellation never ended

**Found by** an independent model that read the code of splits, as a lead. The simulator then showed it.

**How it showed.** The source's disks were slow, and a split was cancelled before its `Begin` was applied. With a change feed, the next split waited for its freeze without end.

**Cause.** The leader proposed the second `Begin` behind the first, which made it ineffective. It then cancelled the first transfer, and so left the second without a source.

**Fix.** `SplitService` starts nothing while a `Begin` is unapplied, as it already did for the steps that end a transfer.

**Cost.** The second split starts up to a second later.

**Test.** `SplitFaultTest.splitFollowsOneThatWasCancelledBeforeItBegan`.
