# A large write on a slow link caused elections and never committed

Found by an independent model that tested resource and network faults.

**Symptom.** One write of 14 MB at 100 Mbit/s caused over 150 step-downs and failed after 30 s.

**Cause.** The entry delayed the heartbeats and responses of all groups on its connection beyond the election timeout.

**Fix.** The transport reports a frame whose bytes keep arriving. Its receiver counts that as contact with the sender in every group,
and as a follower keeps responding. No message changes.

**Cost.** A stalled storage loop is replaced later while another loop of its node saturates a slow link.

**Tests.** `StalledLeaderTest.keepsALeaderWhoseEntryIsStillInTransit` and `keepsALeaderWhoseFollowersSendItLargeEntriesOfOtherGroups`,
which failed before the fix. `FrameDecoderTest` covers the transport.
