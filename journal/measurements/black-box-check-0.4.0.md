# The black-box check of release 0.4.0

A tester who wrote none of the system read the code behind each promise, and ran the unchanged programs as separate processes under
[a checker of its own](../../docs/testing.md#the-black-box-checker). It found no lost write and no wrong answer.

The host was busy, so the checked load was 140 to 800 requests a second. Narrow races between threads therefore rest on reading the code.

## Method

Two front servers, three to six storage nodes and two index nodes ran with mutual TLS, string ids, two or three lanes and three storage loops. Clients sent scripts over HTTP, and over
WebSocket as GraphSON and GraphBinary. Unless a run says otherwise, the nodes had no warm-up and only the first compiler tier.

| Promise | Check |
| --- | --- |
| P1, P2, P3, P6 | Each group of vertices has one writer. Each read must equal a state that real time allows, also for several groups in one request, in `g.tx()` and inside a write. Searches equal the direct reads of their request |
| P4 | A front server is killed as the writes stop, and `index verify` starts 5 s later. Runs before 375941c2 verified without that limit |
| P5, P6 | A unique value or composite has one owner, one of four racing upserts creates, increments are distinct, transfers keep their sum, and `graph verify` passes |
| P7 | All of these hold through kills, pauses, cut links, lost responses, overload, power cuts of one or all nodes, and old and empty disks |
| Errors | Each has a documented prefix, a refused write is in neither the graph nor the feed, and two copies with one idempotency key return equal results |
| Feed | `changes tail` is killed every 5 to 25 s. Each acknowledged write of a group appears once and in real-time order, and folding the lines gives every state |
| Indexes | Random searches, batches and upserts agree between an indexed and an unindexed label. `g.E().count()` equals a scan of the same snapshot |
| Expiry, `vertex drop` | Elements go whole, never early, and never return |

## Runs

"Requests" are those that succeeded. Each row is one run, and every history was clean. Code was frozen at 8c5123ee.

| Commit | Subject | Cache | Faults | Requests |
| --- | --- | --- | --- | --- |
| 1dfecebf | Composite and edge indexes; 38,266 feed lines | 25% | 20 | 136,553 |
| 4ac528ef | Leader changes that one front server misses | 25% | 28 | 140,102 |
| b0a57566 | Splits; 46,091 feed lines | 25% | 16 | 157,028 |
| 98f6b495 | 20 partitions, `--forward-intents` | Off | 21 | 92,327 |
| 559acdff | `--read-policy zone`, both compiler tiers | 25% | 19 | 107,137 |
| 2df10165 | Eviction | 1% | 17 | 41,451 |
| 2df10165 | Key filters: 111,360 vertices, 894,240 look-ups | Off | 15 | 40,386 |
| 375941c2 | From 0.3.0, back, forward, finalized | 25% | 9 | 97,633 |
| e87a0ee9 | Warm-up of 15 s, 20 partitions; 84,783 feed lines | Off | 11 | 192,258 |
| e87a0ee9 | Splits without a feed, so that the sources are deleted | Off | 28 | 209,839 |
| 39f61d85 | 20 partitions; 100,697 feed lines | Off | 27 | 166,068 |
| 8c5123ee | 925 paged range searches at late snapshots | Off | 9 | 17,142 |
| 8c5123ee | All workloads but `keys`; 32,341 feed lines | 25% | 20 | 70,694 |
| d9520c17 | Splits; 26,840 feed lines | 25% | 18 | 86,218 |
| d9520c17 | Every other fault, and growth to six storage nodes | Off | 25 | 97,223 |
| d9520c17 | From 0.3.0, back, forward, finalized | 25% | 6 | 61,554 |
| d9520c17 | Three automatic splits, one of them under the load; key filters; 10,638 feed lines | Off | 7 | 34,176 |
| 192b14dc | After the two changes of `TimestampClient`; 33,223 feed lines | Off | 19 | 74,858 |
| 192b14dc | Leader changes | 25% | 10 | 69,475 |
| f3c8cc21 | After the changes of address hints and of pulls from a retired partition; 24,951 feed lines | Off | 9 | 62,134 |
| 2c677ab4 | After the change of announced timestamps | Off | 8 | 45,046 |

Two of these runs ended with `FAILED`, both by the checker's test of its own query plan: one query ran on the fallback, and one on 0.3.0. The edge counts of the run on 98f6b495 thus compared nothing.

The three long runs of splits had 51 rounds of up to three concurrent splits. Each failed the leader of the source, of a target or of the metadata partition during the copy, the replay, the freeze or
the switch, at least four times per combination: 13 power cuts, 12 kills, 10 cuts, 8 empty disks, 6 pauses and 2 old disks. The freeze lasts tens of milliseconds and is aimed at by time, so some of those faults
came just before or after it. Four more rounds failed a retired source's leader when it deletes its graph, beside a paused export, which completed.

## Can the checker fail?

Each row is a build with one changed class.

| Removed | Caught |
| --- | --- |
| A new leader lists the pending writes for a cache that resumes | Yes, 143 times in 50 s |
| A kept filter gains the missed vertices | Yes, 770 times in 50 s |
| A write of one component validates the others | Not at first, since commits in one partition apply in order. Twice in 30 s once the writes had several participants |
| A key filter gains new keys | Yes, within seconds |
| A key filter gains the keys that were created during its scan | **No**, in 70 s |
| A page includes the retired postings up to its end | Yes, once in 20 s |

The checker also missed the order of ties in a composite index, which its author found (d281b2f8). It compares that order now.

## Changed tests

The tester read the removed lines of each changed test from d4ebfb7f to a804ab13, and those of c4dadeb0 and aca59eac, with their replacements.

| Test | Verdict |
| --- | --- |
| `CompositeGenerator` (0427c544) | The oracle was wrong, since TinkerGraph keeps the writes of a failed query. A batch that fails midway is no longer generated |
| `SplitPlannerTest`, `AutomaticSplitTest` | Follow the deliberate change: up to six rounds in place of three. Only the first still has concurrent automatic splits |
| `CacheUpdaterTest`, `StreamLogTest`, `TimestampOracleTest`, `AccessPathCostTest` | Follow the deliberate changes |
| `WebSocketProbe`, all others | As strict |

## Not run

Bytecode and the stock drivers, users under faults, clock faults, lost majorities, corrupt or full disks, decommissions, backups and restores, erasure, text and CIDR searches, the Kafka connector,
and more than ten nodes. Few searches were compared at old snapshots of `g.tx()`, because a changed result is `RETRYABLE:` there. No run reached the front cache's limit on changes per second.
