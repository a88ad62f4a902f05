# Answering reads without objects

## Problem

After [read-batching.md](read-batching.md), 43% of a storage loop still went to batched reads on 200 million edges: 10% to
the cache probe, 19% to reading, 5% to the lock table, 3% to decoding and 6% to encoding. Each key became an `ElementId`, a
group key and a result object, and each returned value was decoded only to be encoded again. That entry had rejected
writing results from the cache's bytes as "3% for a second copy of the wire format". Both parts were wrong: the objects cost
more than their own frames showed, and the byte path can be the only one.

## Changes

| Change | Why |
| --- | --- |
| A batch is decoded into arrays of offsets and hashes. A template is compiled once, to encoded names | A key's wire form is also its form in the cache |
| The probe returns each entry's address, and a set of slots is one cache line | The second look-up was 2 to 3% of the loop |
| Neighbors and property values are copied into the response. A single read is a batch of one | One implementation |
| A counter per key hash in front of the lock table | I had removed such a filter as useless. It pays once a key that passes it needs no object |
| A hot vertex that changed after the snapshot is still answered from the cached head if every change lies past the limit | Those reads, and the test of a pending edge against the limit, each built a general scan |
| A front server decodes a read's answers when the last one arrives | The steps that follow then find the values in the processor's cache |
| The log's `pwrite` runs on the thread of its `fdatasync` | 1.3% of the loop, and a suspect for stalls |

They went in as one commit, 6d4c9b8. Against its parent, on 2 million edges at 40,000/s, in three alternating runs of 30 s on a
32-core host:

| | Operations/s per core | p50 of traversals, ms | p99 |
| --- | --- | --- | --- |
| Before | 4,029, 3,967, 4,242 | 9.0, 8.6, 7.7 | 43, 75, 18 |
| After | 4,444, 4,149, 4,519 | 7.5, 8.3, 7.3 | 31, 86, 15 |

That is 10% between the medians, for the whole cluster. The rows of the first table have no runs of their own.

Shares of the storage loop's samples, from one profile each. The first is of 200 million edges and the second of 20
million, both at 40 keys per operation. Applying commits is unchanged and serves as the scale.

| | Before | After |
| --- | --- | --- |
| Applying commits | 12.8% | 12.8% |
| Lock table | 4.9% | 2.2% |
| Vertex reads | 8.6% | 4.9% |
| Adjacency reads | 10.2% | 8.7% |
| Encoding responses | 5.6% | Below 1% |
| Decoding the batch | 2.9% | 3.6% |
| Probe | 9.8% | 8.2% |

## Wrong guesses

- My first profile after the change showed no gain at all. It ran on 2 million edges, where a few minutes of writes had
  raised the keys per operation from 40 to 67. CPU per operation is comparable only beside that figure.
- I expected a loop over a one-byte name to be free. `isNameAt` was 3.4% of the loop, and `Arrays.equals` on a five-byte key
  3.7%. Both now compare one word.
- Tracing every uninterruptible sleep for 15 s on 200 million edges, after the log's write had moved, found none on a storage
  loop. The generator's sending threads had 87, nearly all on the memory map's lock; see [tail-latency.md](tail-latency.md).

## What remains

On 200 million edges the probe is 13% of the loop, about 220 ns per key, which I attribute to nested page walks. `mergeE`
at an account with more than 128 edges seeks in RocksDB on the loop, 5%. A longer cached head would not remove that: with
Zipf keys most of those accounts have thousands of edges.
