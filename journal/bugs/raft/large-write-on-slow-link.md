# A large write on a slow link caused elections and never committed

Found by an independent model that tested resource and network faults.

**Symptom.** One write of 14 MB at 100 Mbit/s caused over 150 step-downs and failed after 30 s.

**Cause.** The entry delayed the heartbeats and responses of all groups on its connection beyond the election timeout.

**Fix.** The transport reports a frame whose bytes keep arriving. Its receiver counts that as contact with the sender in every group,
and as a follower keeps responding. No message changes.
The delays before a prepare is resent, or fenced by another participant, grow with its bytes.

**Cost.** A stalled storage loop is replaced later while another loop of its node saturates a slow link.
The keys of a 16 MiB write whose front server falls silent stay locked for 6 s.

**Tests.** `StalledLeaderTest.keepsALeaderWhoseEntryIsStillInTransit` and `keepsALeaderWhoseFollowersSendItLargeEntriesOfOtherGroups`,
which failed before the fix. `FrameDecoderTest` covers the transport.
`AtomicCommitTest.largePrepareOnASlowLinkIsNeitherResentNorFenced` also failed before the fix.
