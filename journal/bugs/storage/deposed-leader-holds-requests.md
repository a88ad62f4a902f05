# A cut-off leader held requests after its successor led

Found by an independent model that tested the changes to elections. Release 0.2.0 has it too.

**Symptom.** After two pauses of 2 s of one follower, the leader was cut off from the other storage nodes. Writes blocked for 6.7 s, against 0.8 s without the pauses.

**Cause.** The leader extends a follower's timeout by that follower's stalls, and so keeps leading. It responds to probes, so the router keeps sending to it.

**Fix.** The leader cannot tell a cut from stalled followers, but its callers reach both sides. When a call to a reachable replica times out, or none has been answered for
0.5 s, the caller asks the other replicas in which term they lead, and passes that term on. A leader of an earlier term steps down, which releases its reads and commits as usual.
It does not adopt the term, so a caller cannot affect an election.

| Rejected | Why |
| --- | --- |
| No allowance for a follower's stalls | Starved followers would depose their leader again and again |
| No allowance once another follower is silent too | Does not help if all followers have stalled |
| The caller only changes its route | Reads, commits and pulls would each need a way to leave a reachable replica, and every lane would have to find out by itself |

On real processes behind proxies, in one run each, the longest time without a success was:

| Stalled followers | Requests | 0.2.0 | Now |
| --- | --- | --- | --- |
| One | Writes | 6.65 s | 0.64 s |
| Both | Writes | 6.48 s | 0.57 s |
| One | Reads | 6.42 s | 0.54 s |

**Cost.** Two methods in wire version 4, which are used from feature version 3 on. While a replica's calls are overdue, each calling loop sends five small calls a second to each other replica.

**Tests.** `ReadRoutingTest.cutOffLeaderStepsDownSoonAlthoughItsFollowersHaveStalledTwice`, which failed before the fix, and `StalledLeaderTest.stepsDownOnlyForALeaderOfALaterTerm`.
The first replaces a test of a Raft group without callers, in which no node can know of the successor.
