# Replicas that return from a snapshot of their machine's memory

## Problem

A follower F and its leader L acknowledge writes while the third replica G lags. L fails, and F returns to an earlier memory and disk. F and G elect a leader,
and the writes are lost without consent. A model tester showed it on real processes by restoring a disk together with its restart record: 25 of 120 writes.

## What a restored machine leaves observable

| Evidence | Verdict |
| --- | --- |
| F and G have both restarted, so only restart records vouch for the majority | **Used.** Data partitions defer their resume like the [metadata partition](deferred-resume.md). This is the tester's case |
| The restart record is old by the wall clock | **Used.** Each replica stores the time every 5 s, and a record expires after 60 s |
| A running process finds its wall clock over 60 s ahead, and a peer arrives on a new connection | **Used** (`AbsenceMonitor`). The replicas take new incarnations, as after a reboot. The clock alone would make each step or long pause an election; no connection survives a restore |
| The leader remembers what the incarnation acknowledged | **Used** while that leader lives. It ignored such a rejection as outdated, so the follower stayed short and active until the next election. It now sends the entries again |
| An index replica has seen more than the new leader has | **Used**, after the fact: [the partition stops](../bugs/index/replica-ahead-of-its-log-skips-writes.md) and needs consent |
| A peer's monotonic clock has advanced more than the own | Not built. It needs no wall clock, but frames carry only 32 bits of microseconds, so half of all ages look like a delay, and followers exchange no message that could serve as the baseline. It needs a new layout for every Raft message |
| The hypervisor's generation id | Not built. As far as we know, Linux reports a change only as a device event, which a container does not get, and we have no hypervisor to test with |
| Refuse every election in which a voter has restarted and the last leader is absent | Rejected. A restored process need not restart, so it would close only a part of the rest, and any crash during a rolling restart would be an outage |

The limit of 60 s is twice the delay after which two replicas deactivate a silent third. In a healthy group, a replica that was absent so long has to rejoin anyway.

## Why the rest has no fix

Take a run in which G is cut off for a while, L crashes, and no write happens after time T. F and G must elect a leader: it is one failure after another has healed.
Now let L and F commit writes after T, and restore F to T with a wall clock that also shows T, or within a minute. G has the same messages in both runs, since it heard nothing, and
F has the same memory, disk and clocks. Both act as in the first run. Only a party outside the three can tell the runs apart, and asking one before each election would
make every failover depend on it. `RestartRecordTest` and `LostLogTailTest` each have this run as an expected failure.

## Cost

- Two replicas of a data partition that both restart, while the third is down, wait for it or for its decommission. The metadata partition already did.
- A process that was stopped for over 60 s counts like a rebooted one. If two of three fail within 30 s of each other, and only one returns, after over a minute, the partition waits for the other.
  A start of all processes after such a stop begins a recovery epoch, which takes a few round trips.
- A forward step of the wall clock of over 60 s, with a new connection in the next 2 s, costs that node a rejoin.
- A sole voter gets no message that could refute an absence. In the first version its suspicion never ended, so after a pause of 65 s the first new peer, at any later time, stopped the cluster for a consent (a model tester's find).
  A node without other voters now drops the suspicion after the same 2 s. A first fix counted learners too, passed its test and failed on real processes, where the lost nodes stay learners. Never distrusting a sole voter was rejected, since its snapshot may predate its peers.
- A restart beside one running replica takes one more exchange of pre-votes. In the simulator the partition has a leader within the same second as before.
- Pauses, rolling restarts and partitions of the network are unaffected. No message changes. The time has its own slot of the restart record, which 0.4.0 ignores.

## Tests

`RestartRecordTest` and `LostLogTailTest`, which catch the deliberate bugs `resume-data-partition-at-once`, `resume-with-expired-record` and `resume-ignore-skipped-time`.
No test restores a real virtual machine; the running process is simulated by a step of its clock and a reset of its connections.
