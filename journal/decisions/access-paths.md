# Access paths for ordinary spellings

## Problem

Ten of twelve public reports from users of other graph databases reproduced on release 0.3.0. The answers were right, but a natural spelling cost 10 to 370 times
its best form, and a scan is refused past a million elements. `explain()` showed the cause each time: a rule matched one exact sequence of steps.

## Result

Key reads in `profile()`, after `bench load --edges 2000000` (93,022 accounts; vertex 36861 has 63,527 incoming payments). The second column is from the reports.
Each row is the gain of one rule by itself. The host was overloaded, so no time is given.

| Query | 0.3.0 | Now | Reference form | Rule |
| --- | --- | --- | --- | --- |
| `order().by(t, desc).by(id).limit(10)` | Scan | 10 | 10 | Order |
| `where(out('uses_card')).order().by(t, desc).limit(10)` | Scan | 20 | 10 | Order |
| `values(t).max()`; `order().by(t).tail(10)` | Scan | 1; 10 | 10 | Order |
| `has(id, gt(80000)).order().by(id).limit(20)` | Scan | 20 | 10 | Consecutive ids |
| `V(951).as('a').V().hasLabel('account').where(eq('a')).by('phone')` | Scan | 4 | 2 | Look-up |
| `union(has('email', e), has('phone', p))` | Scan | 4 | 2 | Disjunction |
| `inE('paid').where(outV().as('b'))`; `bothE().bothV().hasId(v)` | Whole list | 2; 2 | 1 | Look-up |
| `inE('paid').values('created_at').max()` | Whole list | 1 | 1 | Ends of a list |
| A loop with `loops().is(gte(4))` or `emit().times(4)` | One end | 5 | 5 | Loop exit |

With 20 million edges and a hub of 463,668 payments, every row reads the same number of keys. There, 100 injected emails read 200 keys, as `within()` does, and a pair by a unique value reads 3. `AccessPathCostTest` keeps these and about 80 other spellings within three times their reference form.

On commit 59cbc4fb, one run of 18 such queries at 20 million edges without replication stayed within that bound. `DifferentialTest` agreed with TinkerGraph on 101,750 fresh queries with indexes and 101,750 without, and 1,979 Gherkin scenarios passed, as before.

## One analysis instead of patterns

`ValueTracker` follows the steps after a read, and says where a value comes from: a property of the element, its id, an end of the edge, or the input row. The order rule asks
it about the sort key, and the look-up rule about both sides of a comparison. `where(eq('a')).by(k)`, `where('a', eq('b'))`, `values(k).as('p')` and `project(...).select(...)` therefore need no
case of their own. The conditions stay in the plan, so a look-up only has to return a superset, and gives up at run time for a value that it cannot translate.

## Order

| Option | Verdict |
| --- | --- |
| Give the search a limit, and read the remaining ties, as sorted edges do | Rejected. A filter or `values()` between the search and the limit makes the limit unknown |
| Stop the search once the sort has enough rows before the index position | Rejected as the only mode: `order().by(k).out().limit(n)` has no limit at the sort |
| Sort segment by segment (`IncrementalSort`) | Chosen. It serves indexes, sorted edge lists and consecutive ids, and replaced the search's own order |

- **Ties by id** are sorted as postings, before any vertex is read. A risk score with five values has thousands of ties, so reading them would have missed the goal by a factor of 200. An index lists integer
  ids in Gremlin's order but strings by length, so a large group of string ids takes a pass over its postings.
- **A vertex with several values** is listed at its first value that passes a filter on the key, which can be later than its maximum. Such searches now list those vertices first. The repeated search of a
  commit does too; it could otherwise miss a phantom that is listed past the bound.
- **Ids have no order** in storage. An index on the id would cost every write. Only an integer compares with an integer bound, so reading the next integers is exact, and cheap for ids from a sequence. The last page still scans,
  because nothing proves that no greater id exists.

## Two conditions

| Option | Verdict |
| --- | --- |
| Statistics per index | Not built: they are stale for a time range, which is the common case |
| Probe more postings before the first candidate | Taxes every search that has a limit |
| Probe in proportion to the rejected candidates, then intersect | Chosen. 600 results of a range of 900 and a country of 8,000 stay within the cost test's bound, and two conditions of 8,000 and 4,000 with 16 results read under 450 keys |

The first design decided after each page. The sequence would then depend on the page size, and `range()` would return overlapping pages. Decisions are made at fixed candidate counts instead.

## Pairs

The first version read one pair per distinct other end. The triangle shape then took 208 reads for 8, since each end is a query of its own. A read-only window with over 16 ends now reads one page of each list in one
batch, and seeks only where a list continues. A filter on a non-unique index does not seek: that would make a hop depend on the index tier.

`has()` on a vertex whose record is in memory no longer reads it again. The first version asked every batch for its vertices as objects to find out, which added 12% to the allocation of `two_hop_count`;
`RecordedCostsTest` showed it.

## Shortest paths

A loop that became a search first ran one row at a time, which would have made a filter over thousands of rows slower than the loop. Up to 64 rows now search together, and a search with over 512 visits waits for
the earlier ones, so memory holds one large search. For a filter with a bound of two hops over 3,000 accounts of the larger graph, one pass each on an overloaded host:

| Target | Loop | Search |
| --- | --- | --- |
| One id | 36,925 keys, 778 ms | 8,181 keys, 147 ms |
| A frequent value without an index | 372,431 keys, 903 ms | 396,760 keys, 635 ms |
| An indexed value that nothing has | 19,225 keys, 48 ms | 4,267 keys, 62 ms |

`emit(hasId(v)).times(4)` also passes every other vertex at depth 4, and `path().by(key)` can drop a shortest path. Such a plan tries the search, and runs the loop as written if that has no result.

## Counting edges

| Option | 20 million edges on one storage node of an overloaded host | Verdict |
| --- | --- | --- |
| Scan on the fallback | Timed out after 100 s at 2 million | Replaced |
| Count at each vertex, like `V().outE().count()` | 33, 19 and 19 s | Kept for a cluster that is not finalized, or has not counted the data of release 0.1.0 |
| The stored count of each partition, corrected to the snapshot | 585, 5 and 12 ms; the first followed a restart | Chosen |

The two series did not alternate, and nothing wrote during them. The stored counts were first dismissed, because they are written back with the rows and so belong to no snapshot. But they describe the state store exactly, and a scan already
has the overlay that turns the state store into its snapshot. One point read per key of that overlay gives the difference, so the cost follows the unwritten changes and not the graph. `E().groupCount().by(label)` still moves every edge, in 5.8 s for 2 million.

## Edge indexes and values of the row

`E()` after the first step ran on the fallback, which pushes down only literal conditions. `explain()` then said "it scans all edges" also where the fallback used an index; the cause now names no access path.
The look-up and disjunction rules now treat `E()` like `V()`. Key reads among the 1,200 edges of `CompositeAndEdgeSearchTest`:

| Query | Scan | Now |
| --- | --- | --- |
| Three injected references, two of which exist | 3,600 | 2 |
| `union(has('reference', r), has('amount', 7))` | 1,200 | 13 |

| Part | Decision |
| --- | --- |
| Many rows | Up to 128 searches run at once, as for a composite index. One search for all values would send fewer index requests, but needs a second way to assign hits to rows |
| A union in a write | Its parts drop repeated hits on the snapshot, and the write set is applied once to the whole. Applying it per part would lose an edge that a write moves from one part to another |
| Other searches in a write | Stay on the fallback, which has the same access path for them |

## Paging by string ids

`has(id, gt('a7')).order().by(id).limit(20)` still scans the label for each page. Storage orders vertices by the slot of their hash, and no string has a successor that could be read as the next integer is.

| Option | Verdict |
| --- | --- |
| List the ids of an existing index | Its postings are in the order of values, and omit vertices without the property |
| Keep the first 20 ids in each partition | Fewer bytes on the network, but a new message, and the same keys are read |
| An index on the id, declared in the schema | The only way to read 20 keys. It changes the stored schema, the intent records, builds, loads and `index verify`, so it needs a new feature version. Not built |
| Copy the id to an indexed property | Works today, at the same cost per write. The manual names it |

## The type of an extremum

TinkerPop's `max()` promotes its result to the widest type among all its inputs. An index that read one value returned `5` where a scan that also met `2.5` returned `5.0`, so the answer depended on the plan.
Neither a posting nor the key of an ordered edge records the type of its number, so no read of a few values can give TinkerPop's type.

| Option | Verdict |
| --- | --- |
| Use no index for numbers | Exact, but the latest timestamp of a label or a hub would take a scan again: 93,022 keys for 1 at 2 million edges |
| A further posting for the type of each number | Exact, but a new stored format, up to twice the postings, a rebuild of every numeric index, and no help for edge orders |
| Promote to the type of the index | The answer would depend on the schema |
| Keep the index, and state the difference | The first choice, and withdrawn: a documented wrong answer is still one |
| Return an input, and of ties the first that is read | `5` beside `5.0` would still depend on the order of reading |
| Return an input, and of ties that of the first element | An index would always read one key. But a reduction sees only values, so both query paths would have to carry the element of each |
| Return an input, and of ties the widest | Closest to TinkerPop, but any value could have a `BigDecimal` tie, so every read would take all ties |
| Return an input, and of ties the first of `Integer`, `Long`, `Double` and the rarer types | Chosen (`Extremum`). The operation is commutative and associative, and the usual representation of a value ends the read at once |

It has two costs. Inputs of several types give a numerically equal result of another type than on TinkerGraph and release 0.3.0, also without an index. And a result that an earlier type can represent, such as `7L` or `0.0`, reads its ties:
3 keys instead of 1 if it has none, and all 2,400 accounts with the risk `0.0` among the 12,000 of `AccessPathCostTest`. Two rows of the cost tests were changed for that. Zeros, scales and the offsets of dates got a precedence too, since they also depended on the order of reading.

The first version changed `max(local)` too, and failed a Gherkin scenario that expects `29.0` from `[29, 0.4, 0.5, 1.0]`. The local steps therefore promote as before, and no longer use an edge order; storage summarizes the list for them.

`ExtremumDifferentialTest` compares the objects from a cluster with indexes and from one without, and their numeric values with TinkerGraph's.

## Batch upserts

| Part | Decision |
| --- | --- |
| Look-ups of computed merges | The fallback caches the owners of a value, and evicts them at each write. The executor caches the *stored* owners in the transaction, where the write set is overlaid anyway, so nothing is evicted. Pairs are cached the same way |
| A chain of 20,000 steps | Both paths call one step from the next. An iterative driver would need a rewrite of every operator, so a chain of over 200 steps runs on a platform thread with a stack for it |
| Its time | It grew with the square of the length, [for two reasons](#the-time-of-a-long-chain) |
| Set cardinality | Only with a literal value. The transaction copies a list at each write, which the fallback avoids by queueing writes |
| `aggregate` | Only where its value does not depend on laziness: at the top level, and in the body of a top-level loop that only `cap` reads afterwards |

Accepting a literal map in `merge()` changed one error message, and failed one Gherkin scenario until that message was restored.

### The time of a long chain

| Cause | Samples of the front server | Change |
| --- | --- | --- |
| TinkerPop finds each placeholder step by a linear search when it replaces it | 34% in chains with `fold()` or `property()`, 74% in one of `mergeV()` alone | `StorageStrategy` replaces them by index, instead of `GValueReductionStrategy` |
| Each `fold()` polls its input again after the end, and the exception passes through all earlier steps | 43%; 1% without `fold()` | The `BudgetStep` before it remembers the end, in a root traversal only. The first version [lost rows](../bugs/query/paused-input-was-taken-for-its-end.md) where an input can pause, which 215,800 differential queries did not show |

The first was known, and I expected it to be all. Three alternating runs on 7 reserved cores, with one node per tier; the last row shows the first change by itself:

| Seconds for 20,000 steps (5,000) | Before | After |
| --- | --- | --- |
| `V(id).fold().coalesce(...)` with 19 properties | 7.2, 7.1, 6.2 (0.39 to 0.56) | 0.94, 0.95, 0.99 (0.12 to 0.16) |
| The same with one property | 8.9, 7.4, 8.1 (0.49 to 0.69) | 0.72, 0.77, 0.88 (0.11 to 0.16) |
| `mergeV()` alone | 8.9, 7.5, 7.4 (0.53 to 0.80) | 1.24, 1.35, 1.38 (0.20 to 0.26) |

Four times the steps still take five to eight times as long. Of what remains, the memory meter's walks over the steps are 42%, and the JVM's own threads, mostly garbage collection, 36%.

## The size of a side effect

To run `aggregate` on the executor, `Values.estimateBytes` was changed to ignore the counts of a `BulkSet`. The checks of written values and of
responses used the same function, which a test of the former noticed. `cap` with a count of 2^40 then exhausted the heap in plain JSON, which writes each
repetition. These checks and the plain JSON serializer now use `estimateExpandedBytes`. Counting repetitions everywhere was rejected: it would refuse
`aggregate('x')` after a few hops, although its memory is proportional to the distinct members.
