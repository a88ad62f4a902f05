# One fuzzy search with long words blocked a lane for 30 s

**Found by** an independent model that tested the indexes.

**How it showed.** 64 words of 255 letters blocked a front server far beyond the timeout, and stalled the index nodes.

**Cause.** Each word got a Levenshtein automaton, whose construction is quadratic in the word's length.

**Fix.** Words are compared directly. Only an index scan builds an automaton, to skip keys, and only for the first 24 code points. An operand above
32,768 characters is refused before it is split.

**Cost.** The new limit, which is twice what 64 words of the greatest length need.

**Tests.** `FuzzyMatcherTest.longWordTakesLittleMemory` and `WordSearchTest.refusesLongOperandBeforeSplittingIt` failed before.
`agreesWithTheAutomatonOfTheWholeWord` compares matching and skipping with Lucene.
