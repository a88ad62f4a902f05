# A leader whose disk stalled was never replaced

Found by an independent model that tested membership changes.

**Symptom.** With the file system of the metadata leader frozen, all writes failed for over a minute while its `/health` was 200.

**Cause.** The leader kept sending heartbeats, and a transfer waits until the leader has applied its log.

**Fix.** A leader steps down when it has not stored for 2 s what its followers have committed, or has not applied for 10 s what one of
them has. Both compare it with its followers, so a delay that all share changes nothing. Its `/health` is then 503.

An independent model that tested the core under faults then measured 2.5 to 2.8 s without a write, where 1 s is promised: 2 s until the
step-down, and an election timeout. Now a leader that has not stored for 0.5 s what its followers committed within 0.15 s sets the flag in its appends
that it also sets when it hears no majority. The followers, of any release, campaign at once. The second condition keeps a leader whose followers are
slow too. With a frozen file system, the longest times without a write were 0.7, 0.7 and 1.1 s, against 0.9, 0.8 and 0.8 s for a paused process.

**Cost.** A leader's disk that alone pauses for over 0.5 s causes an election, as a pause of its process does. Two minutes of bulk writes and
catch-up at a load average of 185 on 32 cores caused none.

**Tests.** `StalledLeaderTest.replacesALeaderWhoseSyncDoesNotEnd` and `replacesALeaderThatAppliesNothing`, which failed before the fix, and
`keepsALeaderWhoseDiskIsOnlySlow`.
