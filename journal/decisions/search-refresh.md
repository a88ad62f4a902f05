# Searching writes with few participants

**Problem.** A write that searched a non-unique index prepared in every partition. An upsert by phone therefore sent as many prepares as the
cluster has partitions, and depended on every leader for the whole commit. Splits would make that worse with each step.

**Decision.** The write prepares only its keys, repeats its searches at the commit timestamp, and commits at a witness
([Transactions](../../docs/transactions.md#search-refresh)). It was behind the switch `--search-refresh` until an independent fault test had passed:
14,800 searching writes, replayed in the order of the change feed, under power cuts, paused index nodes, cut links, and old and empty disks. The switch had no other use, and is deleted.

Votes per upsert, with 32 in flight on three storage nodes. The host was overloaded, so only the counts are evidence. No request failed.

| Partitions | By id | By unique value | By phone |
| --- | --- | --- | --- |
| 6 | 1.0 | 1.8 | 6.0, below the threshold |
| 24 | 1.0 | 2.0 | 3.0 |
| 96 | 1.0 | 2.0 | 3.0 |

As the default, the 96 partitions again gave 1.0, 2.0 and 3.0. Two minutes of searching writes at 96 partitions, under kills, pauses, cut links, old and empty disks and schema
changes, had no dependency cycle.

The three are the vertex, the claim of the upsert guard and the witness. The threshold of 16 partitions without keys is an estimate, and was not measured.

| Option | Why not |
| --- | --- |
| Repeat the search before the prepare | Two writes can miss each other. It is the deliberate bug `refresh-before-prepare` |
| No witness | Recovery commits a write whose searches were never repeated |
| A guard key in the slot of each indexed value | Every blind write of that value would join it, and frequent values would be hot keys |
| Record each search's plan and hits | Planning again from the conditions needs no state, and a batch of equal searches is already merged into one. The tested keys of a result are read again at the transaction's snapshot, which also tells an unread vertex at the bound of an ordered search from a new one |
| Fence the witness to abort | Only the coordinator confirms, so it can abort without that round, also when a prepare has no response |
| Count failed refreshes across runs of the request | `g.tx()` has one run, and would fail where it succeeds today. The attempts are within one commit instead |

## Commits with equal timestamps

The protocol was checked in a model whose writes only add matches. With removals, ties matter. Let W add a match, and U remove it at the timestamp of
the searching write T. The refresh sees U, so T follows U in the serial order. If both overwrite a property without reading it, the higher
transaction id wins, which may put T before U. So T also validates and locks the keys that it writes, and ties with nothing that conflicts with it.
The simulator orders a tie by the time of confirmation. Without those locks it reports a violation (`refresh-writes-blindly`).

The change feed emits a tie in id order, so it could emit T before U, as if T had missed a match. Its checker found that in 1 of 1,500 seeds. With a feed, T
also searches one timestamp lower. That left W and U both tied with T, with T's id between theirs: a replica that applies U first keeps no trace of W.

Votes are now odd, and with a feed T commits at the even timestamp after its highest vote. It then ties only with other refreshing writes. Those lock the keys that they
write, so each key has at most two values at that timestamp, and the two searches see both. A search on several keys could still match a mix of the two states,
so a candidate whose tested values differ between them ends the attempt. Odd votes halve the commits that fit between two issued timestamps, to 2,047 in a row on one partition.

| Rejected | Why |
| --- | --- |
| Commit at a newly issued timestamp | A round trip, and the requests of one lane share timestamps. Two writes that add a match for each other would always wait for each other |
| Order witnessed commits last by their id | Ids are hashes that cover all 64 bits, and ties among witnessed commits would remain |
| Lock every property of a written vertex | A busy vertex would send each such write to all partitions |

`FeedScenario` had accepted any refusal of the reader after a repair. It now accepts only that of a cursor from an earlier epoch than the repair's.

## Overload

While the index tier needed more than 400 ms, each write made two refreshes and then prepared in all partitions, which is more work than without the refresh.
A lane now stops after eight unfinished refreshes in a row, and tries one every 500 ms, with the longer timeout. Stopping after one write's two failures was rejected:
two writes that wait for each other would then send a whole lane to 96 partitions.

## Two refreshes that wait for each other

Two writes that add a match for each other, with equal votes, both wait. A fixed timeout would end both, so it is drawn from 50 to 100 ms. In the
first test the two draws were 1.6 ms apart, both aborted, and both retried with their old timestamp. They tied again, and one went on to every
partition. A further attempt therefore takes a new timestamp first.
