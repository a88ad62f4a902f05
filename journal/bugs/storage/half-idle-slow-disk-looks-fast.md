# A slow disk that was idle at times looked fast

Found by `PartialFailureTest.keepsLeadersWhenMostDisksAreSlow`, after a change to the write path had shifted its traffic.

**Symptom.** Four of six disks took 200 to 300 ms per sync. One of those nodes was marked as slow, which only moved its leaderships to equally slow ones.

**Cause.** A node reports the median age of its sync in progress, and 0 between syncs. The least busy of the four reported 36 ms, and was the median node.

**Fix.** For half a second after a sync, a sample is at least half of its duration, which is the mean age of a sync. The limits keep their meaning, and an idle node still reports 0.

**Tests.** That test, unchanged.
