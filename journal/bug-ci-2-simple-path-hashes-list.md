# `simplePath()` hashed an injected list once per path

**Found by** CI on a busy host, where `FrontMemoryTest.keepsLittleOfALargeInputOnTheFallback` exceeded its 30 s in two runs. Release 0.2.0 has it too.

**Cause.** After `inject(list).unfold()`, every path starts with the list. The fallback canonicalized and hashed its 2,000 items for each of a million
paths, which was 80% of the query's 18 s.

**Fix.** A collection can equal only another collection, so the only one of a path is not hashed. The test and its timeout are unchanged.

**Cost.** None. A path with several large collections is still slow.

**Test.** That case of `FrontMemoryTest`, which fails without the fix only on a busy host.
