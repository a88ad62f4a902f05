# Equal clocks repeat a term (open)

**Found by** a model tester, on real processes (2 of 2 runs). The cluster booted twice from the same copies, with clocks that stood at the same second. A node rejoined with its disk of the first boot, and later led: it returned 20 abandoned vertices and
39 or 40 of the 60 current ones. It is a regression of [the order of two histories](../../decisions/order-of-histories.md): 0.4.0 gave no wrong answer, though it did not become ready in 2 of 3 runs.

**Cause.** `Elector.chooseTermOfNewHistory` has no random part when the clock is ahead of the log. Both histories get the same term, so log matching accepts the abandoned entries.

**Not fixed.** A term's number has no spare bits, so a random part comes out of the order of the histories, also under correct clocks.

| Option | Result |
| --- | --- |
| Add up to 16 at random (8 s of the clock) | Tried. The unit test passes. Of 6 runs of the tester's script, 3 passed, 2 ended the current nodes (`would overwrite the committed entry`) and 1 returned the same mixture. Boots within 8 s also lose their order |
| Add up to 64 (32 s) | Tried. `abandonedLogLosesTheElectionAfterAPowerCut` loses a write with correct clocks in 2 of its 3 cases |
| Compare the incarnations in the election's entry when a replica rejoins | Not built. It needs no clock, but a new message layout, and that entry must survive compaction |

**Test.** `AbandonedHistoryTest.historiesHaveDifferentTermsIfTheClocksRepeatATime` is expected to fail, and passes if the clocks advance.
