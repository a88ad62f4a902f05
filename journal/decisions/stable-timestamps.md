# Reads at a stable timestamp

## Problem

A read took the newest timestamp, which had three costs:

- A read of a key with a pending write waited for that write's replication. Such reads set the p99 of traversals, and their number grows with the rate of writes.
- A [front cache](front-cache.md) could serve a snapshot only after a sync at it, so a hit took two round trips.
- A search waited for the index replica's pull at its snapshot, so it took four.

All three wait for partitions to catch up with a timestamp that was issued a moment ago. No read needs that timestamp: it needs only the writes that clients know of.

## Options

| Option | Result |
| --- | --- |
| Send the sync beside the timestamp request | Not strictly serializable; [front-cache](front-cache.md) has the counterexample |
| Leaders vote for timestamps in the future, and commits wait until those are issued, as with CockroachDB's global tables | Not built. Votes must increase along the log, so every commit of the partition would wait. A read-modify-write would also conflict with blind writes for that much longer |
| Readers subtract a constant, and writers wait for it | Not built. Every write of an idle cluster would take that long |
| Each write publishes its commit in one more round, as FoundationDB's proxies do | It gives back the round trip that [assumed vertices](assumed-vertices.md) saved |
| **The metadata leader grants a second, stable timestamp, which trails by a lag that the lanes request** | Chosen. A busy lane obtains grants all the time, so the wait overlaps the replication. An idle lane requests no lag |

## Why it is right

Transactions are still ordered by their timestamps. The order agrees with real time by these rules, each of which has a deliberate bug:

| Rule | Without it |
| --- | --- |
| A commit is reported only when a confirmed grant has a stable timestamp in its gap or above | A read misses an acknowledged write |
| A write without an effect, or with a final error, waits likewise for its snapshot | A client is told that a value is taken, and then does not find its owner |
| Each grant has a higher stable timestamp than the last. A new leader starts at its first fresh one | A commit in the gap of the stable timestamp stays invisible |
| A grant that carries a map has no lag | A read uses an index or an epoch with a snapshot from before it |
| Backups and exports raise the stable timestamp to their snapshot; `g.tx()` and the feed read at the stable one | A later read sees less than they did |

No clock decides an answer. The lag is a distance between timestamps, and any value is right. The method of release 0.3.0 means a lag of 0, and the other needs feature version 4.

## The lag

A lane measures how far its newest timestamp has passed a commit when the last vote arrives. It requests the mean plus the mean deviation, and the lowest request wins.
Faster commits wait for the next grants, so the median latency of writes rises toward that of the slower ones, and their p99 does not change.

| Lag | Reads that waited for a write, in 432,000 operations of the standard mix at up to 12,000/s |
| --- | --- |
| None | 5,906 |
| A low quantile of the commits' latency | 2,477 |

Each row is one run on a busy host. A low quantile left too many commits undecided, so I raised it to the mean, and then by the deviation.

On [30 machines](../measurements/thirty-machines.md#the-lag), that lag was 12 ms, and nine cached reads of ten still waited for a sync. A lane whose cached reads have waited in the last second therefore adds twice its mean timestamp round, but at most as much again.
That also delays a contended counter: with 20 ms per round trip, its simulated p99 on one lane is 247 ms with the addition, above the 240 that its test allows. I first added it on every lane, where it gains little without a cache.

With the lag, a cache syncs at the fresh timestamp and serves the stable one, and front servers announce the fresh one to index replicas, which pull ahead.
`FrontCacheTest` and `SearchAheadTest` drop every sync and every pull, and a frequent read still completes. An announcement is a message of its own, because the search request belongs to a released wire version.

## Provisional snapshots

Any timestamp at or above the stable one of a grant is a valid snapshot for the requests that preceded that grant. The lane's latest timestamp usually is, since the lag exceeds a round trip.
A write therefore starts there at once, and checks when its grant arrives. It needs no rule about which reads are validated, which had stopped [two](write-path-cpu.md#not-built) [earlier](assumed-vertices.md) attempts at this.
A write with one read then takes three round trips instead of four. The lane guesses only while its last round and send interval fit into the lag, and while at most an eighth of the guesses fail.

Reads could do the same with a predicted stable timestamp. I did not build that: the prediction must be a round trip ahead, which would take that much from the lag, and a wrong one repeats a whole traversal just when the cluster is slow.

## Costs

- A write needs the metadata partition after its votes too. If that has no leader until the deadline, a write that has committed fails as `UNKNOWN_OUTCOME:`.
- A write without an effect takes as long as a commit on a busy lane.
- One write on an otherwise idle lane ends the lag for the whole cluster, until it has built up again. Reads then wait as they did before, and lose nothing else.
  At first each `g.tx()`, each page of the feed and each removal by expiry did the same, so one reader of the feed cancelled the gain. They now use the stable timestamp (`StableTimestampTest`).
- A write whose client got no answer can stay invisible for up to 100 ms.

## Wrong guesses

- I expected a tenth of the traversals to wait for a write. At 3,000 writes/s it was 1.4% of the operations, and the two round trips of a cache hit were the larger gain.
- I made a refusal for a taken id wait for a new timestamp, since validation may find a vertex from after the snapshot. Its deliberate bug was never caught: that case is a conflict, and the next attempt has the vertex in its snapshot. The code is gone.
- Announced pulls first counted as searches for the delay between pull rounds. The replica that is about to be preferred has no searches yet, so it pulled 548 times where 450 were allowed. They now take the longest delay.
