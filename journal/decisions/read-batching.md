# Batching reads

## Problem

The first run on 200 million edges (4 front, 6 storage and 4 index nodes on 24 of the host's 32 cores) saturated at
55,000 operations/s. An operation made 11.7 read requests of 3.7 keys each. Each had its own futures on both sides,
its own copy of the query to encode and decode, and its own entry in the table of pending calls. In the front server's
profile, completing those futures and looking up their calls was about a quarter of the samples.

The host explains why object counts matter so much. A dependent load from a 256 MiB array takes 220 to 340 ns, one from an
8 MiB array still 150 ns, and independent loads 10 to 20 ns each. So the third-level cache gives us almost nothing. An
operation allocated 32 KB on the front server and 28 KB on storage nodes, which replaces a core's 1 MiB second-level cache
every 4 ms, less than a request's latency. Whatever a response resumes is cold.

## Options

| Option | Outcome |
| --- | --- |
| One request per read and partition | The start |
| One request per storage node instead of per partition | Not built. It removes a third of the requests at 12 partitions and none at 120 |
| One request per partition for all reads of a lane's iteration | Chosen |
| The same, answered when its slowest read is done | Rejected: 1% of reads wait for a commit, and would hold up the others |
| Writing results from the cache's bytes, without objects | Not built. Decoding and encoding neighbors again is 3% of the storage loop, for a second copy of the wire format |

A read that would wait is answered as deferred and sent again alone. The same path takes over after any failure of a
batch, so retries, deadlines and leader changes have one implementation.

## Results

20 million edges, single 15 s runs while other work used 8 of the 32 cores. Loops stretch their iterations under load,
so CPU at a fixed rate shows little; the rate at which a loop saturates does.

| Build | Storage loops at saturation, us per operation | Saturates near |
| --- | --- | --- |
| Before | 87 at 60,000/s | 60,000/s |
| Batches, and the three changes below | 67 at 80,000/s | 80,000/s |

Those three went in with the batches and have no run of their own. Their shares of the storage loop's samples:

| Change | Before | After |
| --- | --- | --- |
| Cache segments of 32 MiB or more instead of 4 MiB. Every access reads the array's length, and 600 page-aligned headers evict each other | Second look-up of a probed entry: 6.7% | 3% |
| A 4 KiB table in front of the change log's bucket heads | 4.1% | 1 to 2% |
| Followers warm their vertex rows | Row loads while applying: 2% | Below the profile's 0.9% cut-off |

A counting filter in front of the lock table did not help: hot keys are the locked ones, and `findBlockingWriter` stayed
at 2 to 3%. It was removed again; the recorded runs include it.

Three small changes have no measurement of their own, only the share of a loop's samples that they address: a claim that
the transaction read as absent is written without a look-up (1.7% of storage, and 23% in the vertex phase of a load); a
transaction that creates a vertex loads its id in the background (1.3%); and `dedup` uses an open-addressing set (1.5% of
the front server).

I expected a factor of two. Allocation on storage fell only to 25 KB per operation, with no site above 12%, and the
profile is now flat: the cache probe 9%, `send` 5 to 7%, nothing else above 4%.

## Reads that waited for a commit

0.9% of the reads, in about one operation in ten, waited for a pending write, for up to two replication rounds. Most
were `limit(20)` on a vertex with thousands of edges, which is also the vertex most likely to be getting another.

Returning any 20 edges would be valid Gremlin, but two reads at one snapshot could then disagree about the first edges.
So the leader compares the pending edge's key with the key at which the limit is reached, and waits only if the edge comes
first. The answer is the same as before. Blocked reads fell to 0.26%.

## A wrong answer that was the checker's

A run at 80,000/s reported a payment as missing from the largest seller's newest ten. The graph held two payments with
that seller, amount and millisecond. The checker gave the one visible result to the payment that was still optional, and
missed it for the required one. It now matches required payments first.
