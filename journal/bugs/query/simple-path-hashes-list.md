# `simplePath()` hashed an injected list once per path

**Found by** CI on a busy host, where `FrontMemoryTest.keepsLittleOfALargeInputOnTheFallback` exceeded its 30 s in two runs. Release 0.2.0 has it too.

**Cause.** After `inject(list).unfold()`, every path starts with the list. The fallback canonicalized and hashed its 2,000 items for each of a million
paths, which was 80% of the query's 18 s.

**Fix.** A collection can equal only another collection, so the only one of a path is not hashed. The test and its timeout are unchanged.

The case failed once more, at a load average of 177. TinkerPop also hashed each path twice in the input buffer of the group's value traversal, which holds
one traverser at a time. That buffer is now a plain queue: the query alone took 9.0 and 9.4 s before, and 3.8 and 2.8 s after, on a busy host.

**Cost.** None. A path with several large collections is still slow.

**Test.** That case of `FrontMemoryTest`, which fails without the fix only on a busy host.
