# Admitting a write by what applying it costs

## Problem

Setting one property rewrites the whole vertex, and release 0.1.0 measured a write by the size of its request. With 6 GiB for
five nodes, one request that set a boolean on 36 vertices of 8 MB committed. Two replicas then ran out of memory, and all three
did at each restart. Its limits of 48, 64 and 96 MiB were also per partition, so they multiplied with a node's partitions.

## Options

| Option | Verdict |
| --- | --- |
| Reserve the whole cost of applying, four copies of each row, from the prepare on | Not built. A transaction with two participants on one loop could exceed the pool with itself, and be refused as retryable for ever. Followers are not protected, since they don't vote |
| Let a replica wait for the pool before it applies | Not built. Prepares that wait to be applied hold the pool, which is a deadlock; forcing the reservation after a timeout lets all loops force at once |
| Store each property under its own key | Not built. It removes the rewrite, but changes the stored format and makes each vertex read a range scan |
| Reserve only what is held, and serialize what is applied | Chosen |

A leader reserves the encoded and decoded prepare from the pool. It limits the rewritten rows of one transaction to a quarter of
the loop's share, and cuts entries at 1 MiB of them. Each loop, leader or not, applies one large entry at a time and has one budget for
unwritten changes. The sum over a node's loops is therefore bounded, whatever the number of partitions.

| Case, same memory | Result |
| --- | --- |
| The request above | Refused; no node exits |
| A follower catches up on 2,500 writes to a vertex of 1 MB | All writes succeed, and it becomes ready |
| 800 concurrent writes to a vertex of 8 MB | 29 succeed and 771 are refused as retryable; no node exits |

## A wrong guess

The first version measured a vertex when the prepare arrived. Blind writes don't conflict, so another transaction can enlarge it
while a hundred small ones are pending, and their decisions then shared one entry. Adding the bytes of all overlapping transactions of
the partition would give each commit its own entry after a stall. The locks therefore count overlapping bytes per vertex.

## Slices

Applying 90,000 edges takes about 50 ms of a warm loop's CPU. Locks already hide a pending commit, so only the
write-back had to be kept from seeing a part of it.

- Storing the offset in the header was rejected: after the loss of a majority, a replica could hold half of a commit whose entry is gone.
- Finishing the commit when Raft opens a snapshot was rejected: the snapshot would be ahead of its index.
- Chosen: write the state back before the first slice, and write nothing until the last. The store is then the snapshot.

The slowest read of another vertex during five such commits was 856, 150, 267, 148 and 233 ms, against 2,221, 614, 354, 276 and 152 ms
without slices; a profiled run with slices had 2,210, 278, 137, 106 and 331 ms. The host's load average was above 100, so these show no clear gain. In the profile, 40 ms per commit run in slices, and the
largest remaining step takes 6 ms. Validation, locking and the front server's planning and encoding (about 40 ms) are still one task each.

## Limits

The leader's memory sets the limit, so a replica with a much smaller heap is not protected. An entry that release 0.1.0 has already
committed is applied as it is, and may need one start with a larger heap.
