# Earlier pauses of a follower delayed the replacement of a stalled leader

Found by an independent model that tested the core under load and faults.

**Symptom.** After two pauses of a follower, a paused leader on another node was replaced only after 7.7 s.

**Cause.** A follower extended its timeouts by its own recent stalls, and denied the other follower's pre-votes meanwhile.

**Fix.** A follower allows only for the stalls that its leader reports. The ticks that it misses itself are skipped anyway.

**Cost.** None measured.

**Tests.** `StalledLeaderTest.earlierPausesOfAFollowerDoNotDelayTheElection`, which failed before the fix.
