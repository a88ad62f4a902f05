# A leader whose disk stalled was never replaced

Found by an independent model that tested membership changes.

**Symptom.** With the file system of the metadata leader frozen, all writes failed for over a minute while its `/health` was 200.

**Cause.** The leader kept sending heartbeats, and a transfer waits until the leader has applied its log.

**Fix.** A leader steps down when it has not stored for 2 s what its followers have committed, or has not applied for 10 s what one of
them has. Both compare it with its followers, so a delay that all share changes nothing. Its `/health` is then 503.

**Cost.** A disk that pauses for over 2 s causes an election.

**Tests.** `StalledLeaderTest.replacesALeaderWhoseSyncDoesNotEnd` and `replacesALeaderThatAppliesNothing`, which failed before the fix.
