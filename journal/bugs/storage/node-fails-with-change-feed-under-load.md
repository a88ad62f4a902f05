# A storage node failed under load while the change feed was on

Found by the first measurement of the feed's cost, before any release had it.

**Symptom.** In three of three runs at 22,500 operations/s, storage nodes ended with `Cannot write the state of partition=N`. One small run before them had
already lost a node. It did not recur in the next run and its log was gone, so it was wrongly put aside.

**Cause.** A write-back encodes the last, partial segment on another thread. The intent log packs that segment into bytes first, which copies it. The feed log's
packer returned the list itself, to which the loop went on appending. This is inferred from the code and the test below; the stack trace was not kept.

**Why the simulator missed it.** A background task is atomic there, and a segment with later records than its header names is harmless.

**Fix.** `SequencedLog` copies the list for every packer.

**Tests.** `FeedLogTest` fails without the copy. `ChangeFeedTest` writes to real processes with the feed on.
