# The front tier's transaction layer

## Problem

Four callers need the same snapshot reads and buffered writes: the general path, the fast path, the loader and the
simulator. The layer must keep writes serializable without making hot vertices conflict, and stay linear for bulk
transactions. These choices were made by reasoning and checked by tests; they were not timed against each other.

## Checks at commit, not at each write

A write that checked its vertex, id and unique value when it was called would cost a round trip per element and make
every write asynchronous. Writes are synchronous and only record net changes. The commit then reads what is still
unknown in at most three parallel rounds: the edges of dropped vertices, the written vertices and endpoints, and the
claims. The loader gets batched endpoint checks from this without code of its own, and two vertices can exchange unique
values. The cost: inside `g.tx()`, a taken id or value is reported by the commit and not by the statement.

Net changes had one hole, which the simulator found. `addV` with a taken id followed by `drop` cancelled out, so the
request succeeded and the stored vertex stayed. The commit now checks the ids of cancelled additions too.

## Two readers

TinkerPop's steps read an element's properties one call at a time, so the general path fetches whole records ahead.
Registering all of that would turn every blind write into a read-modify-write. One reader therefore registers what each
query names, and the other registers nothing and leaves that to the caller. Results are read through the second, so
`g.V(x).property(k, v)` stays blind although it returns the vertex.

The first version cached whole records for every vertex that a write touched. A whole-record read waits for all pending
property writes of the vertex, which is worst for exactly the hot ones. A write now reads only the label, unless it names
a key, drops the vertex or sets a key that has a unique index.

## Own writes in paged reads

Storage cannot apply a limit when buffered removals may hide some of the edges that it counts, so such a read pages
without one and stops when it has enough. A traversal may also change edges while it pages through them. Treating every
changed edge as "hide the stored one, add the new one to the first page" would lose an edge that changes after the first
page. Each change therefore has a sequence number, and one that is newer than the read stays at its stored position.

## Generated ids

| Option | Verdict |
| --- | --- |
| Id blocks from the metadata partition | Adds state and a dependency to a stateless tier |
| Random 64-bit vertex ids | JavaScript drivers would round them |
| Random 53-bit vertex ids; storage rejects a taken one and the request is retried | Chosen. With 2 billion vertices, one creation in 4.5 million is retried |

An edge's local id is 56 random bits and is not checked, because it has to differ only among parallel edges. Forty bits
would save two bytes per half, but a pair of vertices with 100,000 parallel edges would then lose one with probability
0.5%; with 56 bits that is 7 in 100 million.

## Searches inside `g.tx()`

A transaction's snapshot can be older than a write that its client has since seen acknowledged. Each search therefore
also runs at a new timestamp, page by page, and fails as retryable when the two sequences of ids differ. That doubles the
cost of searches in `g.tx()` only. Scans return partitions in a fixed order, so that unrelated writes cannot make the
sequences differ.
