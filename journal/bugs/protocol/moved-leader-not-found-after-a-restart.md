# Nodes never tried the new address of the metadata leader

Found by `AddressChangeTest.fullRestartFindsALeaderThatHasMoved`, before any release had it.

**Cause.** With stable timestamps, the call for a first timestamp became a derived future, whose error is a `CompletionException`. The client no longer
recognized the link failure, by which it moves on from a configured address to a hinted one.

**Fix.** It unwraps the error.
