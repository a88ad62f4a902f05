# Slow frames of other groups hid a stalled leader

Found by an independent model that read the [fix for large writes on slow links](../raft/large-write-on-slow-link.md). Shown in the simulator only.

**Symptom.** While one loop of a node filled a slow link, the followers of a group that the node no longer served never started an election.

**Cause.** Every frame in transit counted as contact in all groups, however many had arrived without a message for the group.

**Fix.** Frames carry their send time. Once those that have arrived span a second of the sender's clock without a message for a group, further ones
no longer count for it. A single frame, or a queue that was filled at once, still counts for as long as it takes. No message changes.

**Test.** `StalledLeaderTest.replacesAStalledLeaderWhoseNodeKeepsSendingLargeFramesOfOtherGroups`.
