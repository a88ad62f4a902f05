# Columns of ids, and results that stay encoded

## Problem

A front lane took about 80 us per operation, and saturated lanes limit the capacity on one host and on 120 machines. The floor is 6 to 9 us for a traversal and 25 for a write.
Each neighbor was an object, and a string id two. Each list was four more, each hit of the front cache was encoded and decoded again, and each returned map was built, measured, searched for vertices, checked and then written.

## Design

| Part | What it is |
| --- | --- |
| `IdList` | A `long` per id: the integer, or the hash of the string. Strings add a span into one array of text, which only grows, so lists share it |
| `FrontierRead` | One object is the read, its future and the owner of a `ResultColumn`. The cache and storage's parts fill that column by key index, in any order |
| `NeighborLists`, `NeighborOperator` | All lists of a read are ranges of one `IdList`. If they are in order, that list is the next batch. Paths and further pages take the old operator |
| `IdSet` | Open addressing over an `IdList` of members. The new members are the output of `dedup` |
| `EncodedProperties` | A row of at most 1 KiB with plain scalars stays bytes. `VertexMap` and `EncodedVertex` are written to the response from those, and become ordinary values at any other use |
| `EncodedFilter` | Predicates that amount to an interval of integers, doubles or instants compare primitives, on storage and in the cache |
| `GraphSonEncoder` | Writes the frequent types of typed JSON itself, and hands single values to TinkerPop's mapper |

There is still one executor. A batch with an id column creates the object of a row when a step asks for it, so an operator that knows nothing of the column works as before.

## Each change

No change was timed alone on a quiet host. Bytes are those that a front server allocates per operation in `bin/simulate --costs`, without the cache. Times are from one profile each of one lane with 500,000 edges,
on a host with 25 to 32 of 32 cores busy, where the same code takes about half as long again. They give the size of an effect and no more.

| Change | Gain |
| --- | --- |
| Result columns, id columns and encoded rows, `c5849c0d` and `00d4ffb8`, with the next two rows | Standard mix 21,891 to 19,495 bytes; windowed 27,648 to 24,940. `one_hop` 21,880 to 14,076, `two_hop_count` 21,444 to 18,310, `four_hop` 52,983 to 42,511 |
| Accounts of a memory pool are sorted only when it is full, `de8e8b31` | From 3.2% of the lane to about 0.2%. Only a heap below about 1.3 GB per lane lists small requests |
| Plans are bound without reflection, `723cc0af` | Matching and binding 3.0 to 1.8 us |
| `dedup` passes on its members, `895b9ffd` | `IdSet.addId` and `selectRows` 1.6 to 0.8 us |
| `EncodedFilter`, `06c7c280` | Decoding and testing values in the cache took 2.1 us, and 3.8 in the windowed mix. The replicated filter landed between the profiles, so the saving is not separate |
| Less state per part, `6ac11f9e` | Not measured. The lines that it avoids took 3.3 of 92 us with 48 partitions |

Encoding one response, in CPU time of a single thread, before and after `8d628646`; one run each. Each row has five properties, and the times include creating the results. The unchanged cells show the noise.

| Results | GraphBinary, us | Typed GraphSON, us |
| --- | --- | --- |
| One count | 0.3; 0.3 | 2.0; 0.6 |
| 10 element maps | 4.4; 5.5, unchanged | 30.8; 10.8 |
| 10 vertices | 19.6; 10.7 | 76.0; 23.8 |
| 10 edges, unchanged | 9.9; 10.8 | 20.1; 22.9 |

## The profile against the roofline

The standard mix at 9,000 operations/s with the cache and 12 partitions, after `8d628646`. The floor of the mix is about 12 us on a quiet host, and so about 18 on this one. **The goal of 35 us per operation is missed.**

| Work | us | Largest item |
| --- | --- | --- |
| Look-ups in the cache | 12.9 | Waiting for memory, 3.9 |
| Operators | 10.4 | The set of `dedup`, 0.7; loading the plan again after the timestamp, 0.9 |
| System calls | 10.0 | |
| Calls to nodes, timestamps and the loop | 9.3 | |
| Admission, the transaction, futures and metrics | 5.6 | |
| Reads outside the cache, and decoding hits | 4.4 | |
| Commits; buffering writes; searches | 3.6; 2.7; 2.4 | |
| WebSocket frames; encoding; templates | 2.1; 1.8; 1.4 | |
| The lane | 66.7 | |
| The cache's own loop | 15.0 | |

No method of an operator has 1 us. The samples lie on the first access to an object, so the cost is that of cache misses in about 18 KB of new objects per operation and in the code of 14 kinds of request.
In an earlier profile, interface dispatch was 4.1 us over more than 24 call sites, and the compare-and-set of futures 1.8.

## Failures and wrong guesses

- I expected primitive ids to be the large gain. Without the cache, the operators were 15% of the lane before them and 15% after, with 96 and 48 partitions, and a two-hop count allocates only 15% less. Their largest effect is that a hit needs no encoding.
- Keeping every row encoded made searches allocate 6 KB more, because they decode the one key that they read. A read of one key is now decoded at once.
- My first memory pool scanned its accounts whenever it was full. `MemoryPoolTest` timed out, as it should.

## Not built

| Option | Why |
| --- | --- |
| One read call per storage node | A call belongs to one loop, and by default a loop leads one partition. At full size, a call per node would merge three calls, and 49 keys would form about 31 parts instead of 38, while storage would have to split each call among its loops. It pays only with many partitions per loop: with 96 partitions on 3 nodes, reads and calls took 48 of 123 us, against 24 of 96 with 12 and the first id columns. This is arithmetic and two profiles, not a prototype |
| Operators as abstract classes | Their dispatch is about 0.7 us |
| Callbacks instead of a request's futures | About 5 of 17 stages can go, for an estimated 0.6 us |
| Edges from their bytes | An edge takes 1 us to encode. No query of the mixes returns one |
