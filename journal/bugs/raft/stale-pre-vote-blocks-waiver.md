# `node decommission` never resumed a partition if a voter failed after its pre-vote

Found by the simulator, with seed 837772.

**Symptom.** All five replicas lost power, and one never returned. While the others waited for it, a second one failed for good. `node decommission` of both
reported an election in progress forever, although three intact replicas ran. Only a restart of the candidate would have ended the outage. Nothing was lost.

**Cause.** A candidate keeps the grants of a pre-vote across its repeats, and a pre-vote that lacks a voter never ends. So the grant of the second node stayed.
A waiver is valid only if the grants are exactly those of the survivors that it lists, which were three and not four.

**Fix.** Each repeat discards the grants of voters that have been silent for 1.5 s, which is also the time from which a voter can be waived. The candidate is then
in the state in which that voter had never responded, so no election becomes possible that was not possible before.

**Cost.** None.

**Test.** `LostMajorityTest.waiverAppliesToVoterThatGrantedPreVoteBeforeItFailed`.
