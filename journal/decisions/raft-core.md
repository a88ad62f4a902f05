# The Raft core

## Problem

Each partition is a Raft group. One host must run 120 storage processes with 240 groups, the same classes must run in a
deterministic simulator, and a node that returns with an old or empty disk may cost time but never an answer (P7). The
last requirement is outside Raft's model, which assumes that a disk never forgets.

## Libraries

Figures from the measurements that preceded the design: three JVMs, 12 groups, TCP, fsync, 200-byte proposals at 45,000/s,
CPU of all three replicas.

| | CPU per proposal | Threads | Why not |
| --- | --- | --- | --- |
| Apache Ratis 3.3.1 | 139 us | 190 | Own threads and clock; an old disk votes |
| SOFAJRaft 1.4.1 | 153 us | 250 | The same |
| MicroRaft 0.9 | 101 us (55 with a shared log) | 35 | Log in memory only; an empty voter lost 100 acknowledged writes |
| Bare replication, no elections | 47 us | 23 | The estimate of the floor |
| This core | 40 us | One loop, plus the thread that syncs | |

Our figure is from `ReplicationBenchmark` with the same load, but in one JVM and on a host with a load average of about
20 of 32 cores, so it is comparable only roughly. It is nearly all fixed cost (syncs, socket calls, wake-ups): at 300,000
proposals/s the process used 2.13 cores instead of 1.82, which is **1.2 us per additional proposal for all three replicas**.

The structure follows etcd's: the protocol (`raft.core`) has no I/O, and a host drives it. Unlike etcd it calls an injected
log, as Kafka's does, instead of returning batches of effects, because the log's index of terms and configurations must
exist for groups that are on disk but not open.

The tiered graph databases in the prior art don't offer this layer. JanusGraph delegates replication to its backend and locks
with timestamps and a fixed wait. NebulaGraph has a Raft group per partition, and feeds its search index from a Raft listener
that sleeps between passes. Here the log orders prepare, fence and watermark records, and the index reads an intent log that
the state machine derives, so an index node never holds back log truncation.

## Old and empty disks

Every replica starts *recovering* under a random incarnation id and counts toward no majority until it has stored an entry
that is newer than its start: one committed by active replicas (rejoin), or the first entry of a leader that every voter
elected (unanimous election). Each rejected rule has a directed test in `RestartTracesTest`. L is the leader.

| Rejected rule | Trace |
| --- | --- |
| Demote a silent voter | L demotes C and B, commits x alone, and loses its disk |
| The same, keeping two voters | L commits x with C, returns with a disk that lists only L and B, and they elect a leader without x |
| The same, for availability | C is demoted while paused; L dies; B needs L's vote although C is back |
| A restarted replica asks a majority of the others | A acknowledges x, loses it and asks B, C, D; B acknowledges; A, C, D elect a leader without x |
| The same | A votes for L, forgets, and votes for C in the same term |
| The same | x commits on L, A, B; A and B roll back and help to elect a leader without x |
| Replies not bound to an incarnation | A accepts a delayed answer to its previous incarnation |
| A recovering replica confirms timestamps | An old disk confirms a deposed leader |
| Unanimous votes from any incarnation | Votes collected across successive wipes win a term that has a leader |

Changes to the designed rule, made while implementing it:

- **The ids are not in the log.** The design lists incarnation ids in the rejoin entry and in the first entry. A replica that
  catches up by snapshot would never see them. The entry is now empty, and each append tells the addressed incarnation the
  index that activates it.
- **An outdated list of initial voters.** The list is used only with an empty log, the first entry carries the real
  configuration, and an empty candidate needs every vote. That left two holes. Former members that were removed and added
  again have empty logs and would vote for an old disk with their old configuration: a removed replica now keeps the end of its
  committed log as a floor for votes. And three wiped nodes would create the group again, empty: the cluster map now drops a
  partition's initial voters once it has had a leader.
- **Waiving a majority.** With two of three voters waived the survivor won the election and could commit nothing. Its first
  entry now removes the waived voters, but only when the rest are no majority. A waiver ends when the voter sends anything.
- **Two voters are not safe** against an old disk, since a unanimous election then intersects a later majority in one node.
  Moves therefore go 3, 4, 3. A group has two voters only with `--replicas` below 3, or just after a waived majority.

## Failure detection

| Option | Verdict |
| --- | --- |
| Quiesce idle groups, with node liveness apart from Raft | Not built. With 6 groups per node there is little to save, and waking a group is a known source of bugs |
| Per-group heartbeats, all sent in the same tick and so in one message per node pair | Chosen. Every 150 ms; followers answer every second one |

120 idle hosts with 240 groups in one JVM used **0.68 cores**, and elected each leader once. Timeouts count 50 ms ticks, which
a paused process skips. Successors campaign in configuration order, 100 ms apart, instead of at random. In 50 simulated seeds
each, with 3 and 5 voters, the next leader is ready within 800 ms of a pause or power loss and within 300 ms of a kill, which
closes connections.

A fixed 550 ms timeout storms when a loop stalls for that long again and again. Doubling the timeout after a false suspicion
was rejected, because one pause would slow the next real failover. Instead each node reports its *second*-longest timer stall
of the last 10 s, and peers add three times that. The election timer also stands still while a vote is being synced, so disks
with 900 ms syncs still elect a leader. With 2 MB entries at 80 MB/s there was no second election.

## Other decisions

- An entry is applied only when it is durable locally. Applying earlier saves a little when the leader's disk is the slowest,
  but a sole survivor's state could then be ahead of its log, and it would skip new entries.
- A transfer waits until every proposal is applied, so it causes no unknown outcome.
- "Caught up" first meant a match index within 2,048 entries. That hands leadership to a restarted node that has the log but
  has applied little of it. It now means having applied what was committed about a second ago.

## What the simulation found

`RandomFaultsTest` combines loss, duplication, reordering, one-way blocks, pauses, power loss of most nodes at once, old and
empty disks, slow disks, transfers and membership changes. Seed 258 removed a replica during a snapshot install, and the
abandoned sink went on writing into the deleted state; sinks now carry a generation. After that fix, seeds 250 to 1,749 passed, and
seeds 2,000 to 5,999 with the later definition of "caught up".

The directed tests fail for each of four deliberate bugs: counting recovering voters, accepting another incarnation's activation,
forgetting the pre-vote's incarnations, and activating before the rejoin entry is committed.
