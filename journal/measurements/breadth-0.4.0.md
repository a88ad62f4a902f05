# The new features of 0.4.0 on a small and a ten times larger input

Does the time or memory of a new feature grow faster than its job, through any of its interfaces? The tester wrote none of the code.

## Method

The build is `f2477a47`; rows marked * ran on `d9520c17`. The cluster has 2 front servers, 3 storage nodes, 2 index nodes and 6 partitions, 7,000 MiB in all and no warm-up.
S3 is `rclone serve s3`, and the driver is JavaScript 3.8.1 over GraphBinary. Commands have `-Xmx2g`.

| Input | Accounts | Payments | Parallel edges of one pair | Transactions in the feed |
| --- | --- | --- | --- | --- |
| Small | 10,000 | 101,000 | 1,000 | 10,001 |
| Large | 100,000 | 1,010,000 | 10,000 | 100,001 |

Half of the accounts have one country, one in 5,000 is flagged, and payees follow the cube of a uniform number.

**These are single runs on 18 shared cores.** The host's load average was about 45 for the small input and up to 130 for the large one. They show the order of growth, and
no difference below a factor of about three. The index searches returned the counts that the generator implies, and all interfaces agreed.

## What grows faster than its job

| Case | Small | Large | Cause | State |
| --- | --- | --- | --- | --- |
| Injected references, each looked up by an edge index, on 110,000 edges * | 10 rows: 15 s | 100 rows: timeout at 30 s | `E()` after the first step runs on the fallback, which scans once per row. `within()` of 10,000 references takes 0.4 s | Open; the manual names the other spelling |
| A chain of `mergeV()` and `property()` | 2,000 steps: 0.08 to 0.11 s | 20,000 steps: 3.8 to 5.3 s | Quadratic | Open; bounded by the limit |
| A chain of `fold().coalesce()` upserts | 100 rows: 0.08 to 0.17 s | 1,000 rows: 6.8 to 8.3 s | Quadratic. The largest item of the profile is TinkerPop's `GValueReductionStrategy`, whose `replaceStep` takes linear time. Most of the rest is `hasNext()` through the chain | The same |

The first chain costs the same through HTTP and the driver; the second ran only through HTTP. At 20,001 and 200,000 steps, both interfaces refuse the first within 0.8 s, name the limit and store nothing.
The command cannot send a chain of 20,000 steps, since Linux limits an argument to 128 KiB.

Two suspicions were wrong:

- Paging the feed with `limit=1000` took 20 times as long on the large input. Repeated * with 5,000 and 50,000 transactions, three times each, it took 0.23 to 0.44 s and 2.1 to 2.4 s.
- The resident memory of `restore --until` doubled. With `-Xmx256m`, the large restore * finishes in 77 s with 419 MiB.

## Queries

HTTP and the driver have the median of up to 9 requests, in milliseconds, as small / large. One run of `stratagraph query` took 1.4 to 2.3 s for each, mostly to start, and 3.5 s for the last on the large input.

| Query | Key reads | HTTP | Driver |
| --- | --- | --- | --- |
| Composite: country and a time window | 100 / 100 | 11 / 17 | 9 / 28 |
| Composite: the newest 10 of a country | 10 / 10 | 10 / 10 | 7 / 8 |
| Composite: count by the first component | 5,000 / 50,000 | 38 / 149 | 27 / 145 |
| Unique composite | 2 / 2 | 4 / 3 | 4 / 3 |
| Edge index: one reference | 1 / 1 | 7 / 8 | 5 / 7 |
| Edge index: one of the parallel edges | 1 / 1 | 9 / 5 | 8 / 6 |
| Composite edge index: all parallel edges | 3 / 26 | 16 / 123 | 14 / 120 |
| Composite edge index: a range | 1,000 / 10,000 | 59 / 177 | 25 / 115 |
| Composite edge index: the largest 10 | 11 / 11 | 7 / 4 | 6 / 4 |
| `g.E().count()` | 6 / 6 | 4 / 11 | 4 / 6 |
| `shortestPath` to an indexed value, 2 / 3 hops away | 21 / 129 | 8 / 18 | 5 / 21 |
| The same without an index | 295 / 11,867 | 5 / 50 | 4 / 37 |
| The same as `repeat().until()`, which gives the same length | 286 / 11,873 | 5 / 38 | 4 / 32 |
| `shortestPath` to an indexed value that no vertex has | 1 / 1 | 4 / 3 | 3 / 3 |
| The same without an index, which visits the whole graph | 30,007 / 300,163 | 120 / 2,540 | 116 / 1,820 |

## Upserts of injected rows

| Upsert | 1,000 rows | 10,000 rows |
| --- | --- | --- |
| New vertices with 19 further keys, by a unique property: HTTP; driver | 0.16 s; 0.19 s | 0.48 s; 0.90 s |
| The same on existing vertices | 0.10 s; 0.14 s | Refused: each key counts toward the 100,000 writes, which the manual did not say |
| By a unique composite *, HTTP: new; existing | 0.42 s; 0.17 s | 1.6 s; 0.73 s |
| Updating edges found by `within()` on an edge index *, HTTP | 0.15 s | 0.92 s |

## Commands and the feed

Times include the start of the command. Memory is its peak resident size.

| Operation | Seconds, small / large | MiB, small / large |
| --- | --- | --- |
| `schema apply`: composite index | 4.8 / 7.0 | 135 / 141 |
| `schema apply`: unique composite | 4.4 / 14.6 | 144 / 147 |
| `schema apply`: edge index | 3.1 / 8.9 | 153 / 146 |
| `schema apply`: composite edge index, and one on vertices | 2.9 / 9.7 | 143 / 147 |
| `index verify` | 2.9 / 8.8 | 165 / 163 |
| `cluster split` of an idle partition, before copies were paced | 7.3 / 7.7 | 133 / 127 |
| `changes tail --from earliest` | 2.1 / 6.6 | 180 / 289 |
| `changes tail --since`, for the last transaction | 1.7 / 4.0 | 165 / 167 |
| `changes tail --labels`, without a match | 1.6 / 4.5 | 162 / 163 |
| `GET /changes` with curl, `limit=1000` | 0.23 / 4.5 | |
| `GET /changes` with curl, `limit=100000` | 0.09 / 1.4 | |
| Kafka, exactly once, from creating the connector to the consumer's last record. The topic equals `changes tail` byte for byte | 2.8 / 14.2 | |
| `backup create`: directory | 3.4 / 8.6 | 199 / 394 |
| `backup create`: S3 | 3.9 / 10.2 | 303 / 522 |
| `backup follow --until-current`: directory | 2.5 / 7.0 | 269 / 491 |
| `backup follow --until-current`: S3 | 3.1 / 8.9 | 233 / 428 |
| `backup list`: S3 | 2.3 / 4.3 | 224 / 222 |
| `backup verify`: S3 | 2.8 / 5.6 | 230 / 274 |
| `backup restore --until` a second before a drop: S3. The counts are exact, and the dropped vertices are back | 13.1 / 87.6 | 830 / 1,656 |
| `export`: S3 | 3.9 / 11.4 | 407 / 577 |
| `load` of that export from S3 | 6.2 / 46.3 | 528 / 784 |
| `load` of the original files | 11.4 / 35.3 | 485 / 794 |

## The front cache

Each cell has the seconds for 20,000 two-hop counts from skewed starts, by 16 clients, after 40,000 of them. The sums of the answers are equal with and without the cache.
The large input has 2.5 times the results, and ran at the highest load of the host.

| Input | Cache of 25%: driver; HTTP | No cache: driver; HTTP | Hits | Cached |
| --- | --- | --- | --- | --- |
| Small | 1.0; 1.0 | 2.0; 1.7 | 100% | 6 MB |
| Large | 9.8; 10.1 | 11.2; 11.1 | 100% | 44 MB |

## The write cost of an edge index

32 HTTP clients add 40,000 payments to the small graph, one per request, with and without an index on their reference. The runs alternate after one pair that warms the nodes.
The figures are microseconds of CPU per write, over all nodes of a tier.

| Tier | With the index | Without |
| --- | --- | --- |
| Front | 176, 177, 159 | 164, 171, 166 |
| Storage | 281, 284, 335 | 324, 267, 314 |
| Index | 14, 13, 25 | 9, 5, 5 |

The index tier takes 5 to 20 us more, which is 1 to 4% of a write. Any cost on the other tiers is within the spread of about 20%.

## Small faults

| Fault | Result |
| --- | --- |
| `.5`, `-.5`, `.5f` and `.5e1` | Accepted |
| openCypher CSV, also with `name:ID` | Loads; an id space is refused with its remedy |
| A file with Parquet's magic number | The message names Parquet |
| A request in TinkerPop 4's format | Status 406 names the supported drivers |
| A failed commit in Python's asynchronous driver | Not run, since no Python driver was available. No change addresses it |
| Newer libraries | No version has changed since 0.3.0 |
