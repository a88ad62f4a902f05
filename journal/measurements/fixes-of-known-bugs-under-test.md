# An independent test of the fixes after 0.3.0

An independent model that wrote none of the fixes tested commit 6b04adc9 on node processes. It used the stock drivers of Java and JavaScript 3.7.4 and 3.8.1, and those of Python from
TinkerPop's source at the same tags, each over GraphBinary and GraphSON, and Python also over HTTP. Scripts went over plain HTTP. Go and .NET were not run.

## Acceptance

| Run | Result |
| --- | --- |
| The seven reproductions of the lost updates and wrong answers, and `front_follows_decommissioned_nodes.py` | Pass |
| `demo` | Exits with 0 |
| `bench load` of 2 million edges, then 30 s of `bench run` at 500 per second with 2,000 final checks | No wrong answer and no failed request |

## Found and fixed

| Fault | How |
| --- | --- |
| [A discarded edge exempts a snapshot upsert](../bugs/transaction/snapshot-upsert-duplicated-after-discarded-match.md) | 56 look-ups in 12 conditions on both engines: 80 of 2,320 pairs of upserts both committed. The 48 that still do are `skip(n).count()`, a count with a threshold |
| [So does its own edge](../bugs/transaction/snapshot-upsert-counted-its-own-edge.md) | Reading the special case for equality |
| [A match lacks a key of a lost map](../bugs/query/merge-match-lacks-key-of-lost-map.md) | Nine spellings that 0.3.0 refused were accepted. All are refused again |
| [A former property id matches nothing](../bugs/query/former-property-id-matches-nothing.md) | The refusal was then checked with ids that 0.3.0 had returned, on its data directory |

## What held

| Area | Tried |
| --- | --- |
| Returned elements | 24 forms on both engines, among them paths, trees, map keys, side effects, sacks and subgraphs: no lost update. Concurrent counters are exact in all three drivers. A read-only transaction and a blind write commit beside a change |
| Sessions | 28 orders of requests over four connections and two front servers: no part of a transaction is stored, and no stored commit is retryable. 70 transactions in a row, script sessions and `manageTransaction` work |
| Merges | 13 stale matches agree on both engines. So do 28 endpoints, but for those below |
| Paths with null, `hasId()` with lists | 18 and 14 queries on both engines |
| Options | Five that drivers pass on, and a namespace, are accepted; `asOf` is refused in all three drivers |
| Idempotent resends | They return the same property ids, also across the upgrade |
| URLs | Refused by `export`, `backup create`, `backup restore`, `load` and `schema apply`. `s3:bucket`, without a slash, is a local name |
| Metadata voters | In three orders, a restart beside one running voter serves, two restarted voters wait, and all three serve with every acknowledged write |

## Seen and left

- In JavaScript, `rollback()` right after a failed `commit()` rejects with "Connection has been closed", as in 0.3.0. The commit has already ended the transaction.
- The Java driver could not decode a `subgraph()` over GraphSON. The cause was not examined, nor whether 0.3.0 differs.
