# The commit protocol

## Problem

A write touches several partitions: an edge has a half at each end, and a unique value has a claim in a third slot. It
must be atomic, serializable over what it read, and acknowledged within 30 ms at p99, although the front server that
coordinates it keeps no state and may die at any step.

## What existing tiered graph databases do

| System | Locks | Atomicity across servers | Consequence |
| --- | --- | --- | --- |
| JanusGraph | A timestamped claim, a fixed 100 ms wait, then a read of all claims; expiry after 300 s | None; half-edges and ghost vertices are documented | Needs synchronized clocks; a crashed holder blocks its key for minutes |
| HugeGraph with HStore | In-process only | Parallel commits without a prepare phase, rollback attempted | Duplicates of unique values were reported |
| NebulaGraph | No unique constraints | Two independent writes; the chained variant (TOSS) lost edges under leader changes and is switched off | Half-edges |
| Dgraph | Conflict keys checked by a central oracle | Two phases through the oracle | Atomic, but every commit passes through one group |

None of the first three keeps "never half-applied", so the models are general-purpose databases: Sinfonia, TiKV's async
commit and CockroachDB's parallel commits. In all three a transaction is committed when every participant has a durable
prepare record, which takes one replication round, and any server can decide an abandoned transaction.

## Options

| Option | Replication rounds before the acknowledgement | Why not |
| --- | --- | --- |
| Two-phase commit with a replicated decision record | 2 | Doubles write latency, and adds a log entry per transaction |
| A central sequencer or conflict oracle | 1, plus the oracle's own | Every write of the cluster passes through one group |
| Prepare records that list all participants (chosen) | 1 | Recovery must ask every participant, and outcomes must be kept |

These were compared by counting rounds; only the last was built.

## Decisions inside the protocol

**Every rejection is replicated.** A rejection is final only if no copy of the same prepare can be accepted later. The
router resends after a timeout and a leader may be deposed without knowing it, so proving "delivered once" would need
cooperation from every layer. The leader instead appends a fence and answers from the state after that entry is
applied. A conflict therefore costs one replication round, and the coordinator has a single rule: an abort is final
when any participant reports an abort record.

**The leader waits for a conflicting transaction instead of rejecting at once.** A pending transaction is resolved
within a few milliseconds, which is less than a rejection, its fence and a second execution. Deadlock is avoided by
wait-die: a transaction with several participants waits only for a younger one, or for one that no longer depends on
another partition.

**Locks are not released when the decision arrives, only when its log entry is applied.** Releasing on arrival would
save blocked readers one round. It is wrong for aborts: a deposed leader that still sees a committed transaction as
prepared hears "no record" from participants that have collected it, and sends an abort. The current leaders ignore
that abort, but the deposed one would release the lock and serve a read without the committed write.

**Outcomes are collected by a per-partition resolved timestamp, not per transaction.** The alternative, a third
message that says "everybody has resolved this", costs a log command per participant and needs its own recovery. Each
partition instead publishes `min(low watermark, start of its oldest prepared transaction)`, which never decreases.
Outcomes are grouped in segments, and a replica drops a segment when its own watermark and the resolved timestamp of
each participant named in it have passed it. No state transition depends on an outcome below the watermark, so replicas
drop segments independently, with no log entry. A partition that is down delays only the segments that name it.

**The watermark follows sampled timestamps, not timestamp arithmetic.** A new leader moves the timestamp source past
its predecessor's lease, so a series of failovers makes timestamps run ahead of real time. With "newest timestamp minus
the window" that would expire running transactions. The leader samples its `maxTimestamp` on a timer and proposes a
sample once it is a window old by the local monotonic clock. A wrong clock costs retries, not correctness.

**The watermark applies to an attempt timestamp, not to the start timestamp.** Below the watermark a coordinator hears
"no record", which it must report as an unknown outcome. With the start timestamp, every `g.tx()` that stayed open longer
than the outcome window would end that way. The attempt timestamp is any timestamp issued before the first prepare, so
outcomes can be kept for 15 s while snapshots last 60 s.

**The decision is a one-way message.** A participant that misses it runs recovery anyway, so a response would only cost
CPU. It is held for up to 3 ms to share a log entry with the next prepare, unless a reader waits for it.

**Followers keep no lock table and decode no read conditions.** A new leader builds the table from the prepare records.
Prepare records reach the state store only if they are unresolved at a write-back, and all outcomes between two
write-backs are one key.

## Cost

A throwaway driver sent 20,000 payments a second (an edge and a blind property write, log-uniform over 200,000 vertices)
through the coordinator to three storage nodes with six partitions, over sockets and with fsync. The host was busy (load
average 16 to 21 on 32 cores).

| Threads, summed over the three nodes | CPU per transaction, us |
| --- | --- |
| Storage event loops | 86 to 89 |
| Write-back | 19 |
| Log syncs | 20 |
| Coordinator, with its timestamp | 17 to 18 |

Latency was 5 to 6 ms at the median and 20 to 36 ms at p99. Most transactions had two participants, so the loop spends
about 16 us per participant and replica. The profile gives a third of that to applying the mutations to the graph and
about a quarter, 4 us, to the protocol: admission, decoding and the outcome table. Most of the rest is sockets and Raft.
The outcome table's cache misses are 5% of the loop. Followers could skip that table until they lead, but it is also the
check that a transaction gets only one record, so it stayed.

## Rules that were rejected

Each of these broke a promise in the models that preceded the implementation, or in a shipped system.
`AtomicCommitTest`, `IsolationTest` and `IntentPullTest` replay them against simulated storage nodes.

| Rejected rule | Failure |
| --- | --- |
| Check the watermark when proposing | The watermark applies first, another participant hears "no record" and aborts, then the prepare applies and is acknowledged |
| Record an abort below the watermark | A deposed leader's late abort makes a committed transaction report "nothing was applied" |
| Treat any rejection as final | One copy of a prepare is rejected and its duplicate accepted; recovery commits one participant alone |
| Take read locks when the entry applies | A blind write passes validation in between and is ordered before the read-modify-write |
| Serve reads or pulls without the timestamp lease | A deposed leader misses an acknowledged write |
| A drop validates only what it found | A property added meanwhile outlives its vertex |
| A new leader starts from its own highest read timestamp (TiKV 8468) | It commits below a read that its predecessor served |
| Existence checks do not raise the read timestamp (TiKV 11315) | A later commit lands inside a snapshot that was already read |
| A resent prepare is validated again (TiKV 12615) | A key is committed twice, or a committed transaction is reported as a conflict |
| The coordinator aborts after a timeout (CockroachDB 75601) | It rolls back a transaction that is already committed |
| Attempts share a transaction id (CockroachDB 46596) | Recovery counts an earlier attempt's prepare record |
