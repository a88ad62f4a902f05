# The change feed: sorted ranges from storage, and no state for a reader

**Problem.** Changes could not leave the database. Polling an indexed timestamp missed 6 of 1,000 writes, and sees no drop. A split also needs the commits
that follow its copy. Commits apply out of timestamp order, on partitions that fail over separately.

## Where the changes come from

| Option | Result |
| --- | --- |
| The Raft log | Shared by a loop's groups, absent from a rebuilt replica, and shows outcomes only by replay |
| The undo log | 60 s of heap |
| The intent log | Only indexed values, and its pulls are on the path of every search |
| **A second `SequencedLog` in the state store** | Atomic with the data, and part of Raft snapshots. An entry is the prepare's encoded mutations, so applying a commit encodes nothing |

Mutations lack the user, a wall time and the label of an updated or dropped vertex. The coordinator has all three, and appends them to the mutations of each share
under a schema with a feed. Storage could have read the labels, but not the rest. A share above 64 KiB becomes several entries, which bounds a stored value.

A batch of contended writes had mixed users. It now takes the requests of one.

## Who sorts

The model had a reader that pulls by position and buffers until the floors pass. That was not built, for two reasons. A stateless `GET` would have to rebuild the buffer
for each call. And a transaction that stays prepared during an outage holds the floors down, so the buffer has no bound.

The leader sorts instead. A pull returns all records in a range of versions, and ends the range where they reach the size limit. Positions never leave the node, and a merge is one
round of pulls. The cost is that the records above the lowest end are read again. After an outage, each page would scan the whole backlog up to the late commit;
the scanner therefore remembers the lowest timestamp of the spans that it has passed.

A record above the size limit is returned only when the cursor directly precedes it. So one page never holds a large transaction from each partition.

The floor is one below the lowest vote among the prepared transactions and the committing one. The model used the last prepare's vote, which would need stored state.

## The start needs no second round

The design started the feed at a timestamp taken after every partition had logged the schema. Each partition now starts at its own highest commit or vote, and refuses a
cursor below that. A transaction above all starts was prepared under the new schema, and so is whole. `schema apply` still waits for every partition, so that the next export's cursor is valid.

## Retention

| Clock | Result |
| --- | --- |
| Timestamps | They jump at failovers and stand still in outages |
| The leader's monotonic clock | Starts again with each leader, which breaks the erasure bound |
| The time in each record | One front server with a clock in the future would stop all trimming |
| **Marks of the leader's wall clock** | 64 per retention and at least one per 5 minutes. A trim ends at a mark and reads nothing |

One wrong reading of that clock [discarded the log](../bugs/storage/one-wrong-clock-discarded-change-feed.md), so marks now follow the majority's.

The size limit follows the free disk space, as that of the intent log does. A fixed number of bytes has no default that suits both a laptop and 4.4 GB per hour.

## Recovery epochs

Refusing every cursor of an earlier epoch would make each power cut an export. A partition therefore stores its lease at the end of each epoch, and accepts a cursor at or below it:
later commits are then above the cursor, so there is no gap. A repair discards the log and those leases.

- **Wrong guess:** that only a lost majority causes a repair. In 3 of 1,500 seeds a power cut did, just after a unique index had become ready. The reader is then refused although nothing
  was lost. The simulator's check now allows a refusal after a repair, and demands one.
- **Not solved:** a lost majority that takes only single-partition commits, and no lease, is invisible to recovery and to the cursor. A log entry for every pull would show it, at a
  replication round per page and partition.

## Readers that do not read

A response of up to 6 MB stays in the memory pool until its client reads it. The pool evicts only in favor of a smaller consumer, and a request that builds a response reserves more than a
finished one holds, so enough stalled readers refused every other. `UnreadChanges` closes the connections of the oldest responses, after 2 s and only while they exceed a quarter of the pool.

## Kafka

| Question | Choice | Rejected |
| --- | --- | --- |
| Client | `GET /changes` with the JDK's HTTP client, so the connector is one jar for Java 17 | The `client` module, which needs Java 25 and its dependencies in each worker |
| Record | One per transaction, in partition 0, with the cursor as key and offset | One per change, keyed by its element: it spreads over partitions, but loses atomicity and the commit order, and needs an offset inside a transaction |
| Offset of an idle feed | Not stored | Heartbeat records, which need a second topic or a filter in each consumer |

`KafkaConnectorTest` runs the manual's settings in a real broker and worker with exactly-once delivery, and kills the worker and a front server. The connector's throughput is not measured.

## Checks

Eight of the model's nine broken variants are deliberate bugs, with three more for expiry and epochs. The ninth, a sealed partition that omits its successors, needs splits.
Two of them were missed at first: a paused leader steps down before it serves the pull, and no test sent a prepare with an old attempt timestamp. Both tests are now directed.

A test by an independent model found two more faults. The cursor's text began with the epoch, so after a restart a reader that compared it with an earlier current cursor stopped at
20 of 100 transactions; the epoch now comes last. And `changes tail` did not retry its discovery of the front servers during an election.

[The cost](../measurements/change-feed-cost.md) is measured separately.
