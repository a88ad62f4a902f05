# A restarted front server followed decommissioned nodes

Found by an independent model that tested the [earlier fix](decommissioned-majority-returns.md).

**Symptom.** Two of three metadata voters were killed and decommissioned with `--accept-data-loss`. After a full stop they started
before the members, on hosts that had not rebooted. A front server with the old `--metadata` list served their abandoned graph, and
the write that it acknowledged was lost.

**Cause.** Their restart records made the two an active majority of the old configuration, and a front server forgot every
decommission when it stopped.

**Fix.** Front servers and index nodes store the names of lost and removed nodes, with the cluster id, in `files/expelled-nodes`. The
systemd unit and local clusters already gave every front server a `--data-directory`, which it had ignored.

**What stayed open in 0.3.0,** until the [deferred resume](../../decisions/deferred-resume.md) took the first option below. A front server that has no such file: it is new, has no directory, or was down during the decommission. The nodes were
down when they were decommissioned, so they stored nothing about it, and a command that waited for them would never end. That front
server and the two nodes thus have exactly the state and the messages of a cluster whose third voter is down, which must serve. Each
of these options gives up that promise:

| Option | Objection |
| --- | --- |
| A majority of restarted processes waits for all voters | After all processes were killed, one missing node would stop the cluster |
| Restart records expire, and consent waits for that | The same after a longer stop, and it relies on clocks |
| The metadata partition ignores restart records | Tried. The open case then loses nothing, but the same two nodes also serve nothing when no decommission has happened |
| The command makes the nodes store their decommission | It is needed only when they are down. Deleting their restart records works only on the command's own host |
| A starting front server waits for all of `--metadata` | It could not start while one of them is down |

No rule can do better. In both runs the two nodes are killed with the same disks and records, and later hear only from each other and from a new front server. They are
deterministic, so they either serve in both runs or in neither. `DataLossConsentTest.restartedMajorityServesANewFrontServerWhileTheThirdVoterIsDown` is the run in which they must.

**Cost.** A front server now writes to its `--data-directory`, [if it can](front-exits-on-unusable-directory.md). One synced write per change of a decommission.

**Tests.** `restartedFrontServerIgnoresADecommissionedMajority` in `DataLossConsentTest`, which fails without the file, and on real processes in `MajorityLossTest`.
`RestartedMetadataMajorityTest` covers a front server without the file.
