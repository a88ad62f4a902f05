# Costs that grew with delay at a hot partition

## The problem

On 120 machines, the leader of the busiest partition saturated and did not recover; see [saturation](saturation.md). Any cost that grows with
delay keeps an overloaded node overloaded, so we looked for such costs on one host.

## The reproduction

`bench run --hot-key-percent 100 --rate 12000` gives the top keys four fifths of their rates at 590,000 operations/s. The cluster had one front, three storage
and two index nodes and 500,000 edges, on 6 cores of a shared host. The kernel had no `netem`, so a throwaway patch delayed every received frame.

**Delay alone collapsed nothing.** With 40 ms per frame and requests of 470 ms, the hot leader's loop was 41% busy. The collapse appeared when that node also shared
one core with two busy loops. Completed operations per second then, with 20 ms per frame:

| Series | Before (`dfbad4bf`) | After |
| --- | --- | --- |
| Single runs of 10 s, two lanes. The earlier build had taken more writes, and the later one lacked the apply class | 3,305 | 12,000 |
| Three alternating runs of 6 s, one lane, after a minute of traffic | 4,659; 8,330; 8,372 | 8,352; 9,567; 9,698 |
| Single runs of 6 s after a shorter warm-up | 4,783 | 4,860 |

The host's speed varied by a factor of two between runs. The later builds also have other work of the same day, and no change below was timed by itself.

## What grew with delay

| Cost | Evidence | Change |
| --- | --- | --- |
| A read of a vertex's newest edges undid every addition since its snapshot. Once those had pushed its result out of the cached list, it did so twice on the loop and again in a disk scan | Half of the collapsed node's CPU time | A **hot list** keeps the first edges with their timestamps |
| A leader applied 32 KiB of log per pass through the queue of prepares. At 700 KB/s, it falls behind for good once that queue exceeds 45 ms | Found by reading; the deliberate bug `apply-behind-prepares` fails `CongestedPartitionTest` | Applying has its own work class |
| Nothing limited the prepares at one leader, and decisions queued behind them until recovery began | The same test: at twice its capacity, the leader now recovers nothing | Votes report the queue delay, and a lane halves its window. Recovery allows for the queue |
| A blocked read encoded up to 128 decided writes, also those of the entry that was being applied, and edges for a read of properties | 45% of a node with 5,000 reads and 1,000 writes a second of one vertex, at 100 ms per frame; 10% at 5 ms | Reads resume after the entry, and skip irrelevant and overwritten writes |
| A read of a row compared and copied the key of every later change | Reading | It passes them by their timestamps |
| A pull listed all pending postings, and each search encoded them again | 235 KB/s of pulls at 40 ms per frame, of the node's 6 MB/s | A pull lists the new ones, and the replica keeps them sorted. Pulls no longer queue behind reads |
| Barriers that were in flight together repeated each other's writes | Reading | Each starts at the previous request |
| The slow-node detector marked the next leader of the same partition | The run on 120 machines | Not while the first node is normal without it |

From 40 storage nodes on, a cluster also has five partitions fewer, and each metadata voter leads one fewer. Giving those leaderships to other nodes
would put two leaders on one loop there. This is tested in the planner only.

For the window, the age of the oldest open prepare was the alternative signal. It needs no new field, but would throttle a partition whose links or
disks are merely slow. Refusing at the leader costs an abort record, and locks at the other participants.

## Wrong guesses

- **That pulls or barriers explained the 15 to 29 MB/s.** No local run had over 0.8 MB/s of either, and read results were always the largest part. Those bytes are still
  unexplained. `stratagraph_rpc_message_bytes_total` will attribute them in the next run.
- **That recovery was expensive.** At 230 to 360 recoveries a second it took 1 to 2% of a node. It was a symptom, so a live coordinator does not postpone it.
  In `front_crashes`, keys were writable again within 0.66 s.
- **That a loop over a request's bytes is cheaper than decoding it.** It took 1.5 us, against 1 us. `String.contains` takes under 0.1 us.

## Refusals on a front server

With three retries, a lane refuses several requests for each that it runs. It now refuses a GraphBinary request without decoding it, and takes it for a write if it contains the name of a
mutating step. By the profiles, a refusal costs about 1 us instead of 2.3. One lane on one core, first offered 20,000/s without retries, and then 1.5 times what it had completed, with retries:

| | Completed without retries | With retries | Share |
| --- | --- | --- | --- |
| Before | 13,995; 14,880; 11,435 | 14,007; 12,173; 3,367 | 100%, 82%, 29% |
| After | 14,931; 13,807; 7,517 | 11,401; 13,657; 10,829 | 76%, 99%, 144% |

There was no election. In the third pair the lane ran for as little as 41% of the time, for a reason that we did not find. A single earlier pair, with a shorter warm-up, gave 131% before and 74% after.
These runs of 5 s show no gain.

While a lane sheds, it compares its mean delay with the target. Lanes that get their work in frames 9 to 17 ms apart may exceed 10 ms without being saturated, and a limit of 1,024
requests would then hold 80 lanes to about 300,000/s at 250 ms. The target is now a quarter of the usual request duration, from 10 to 40 ms. Only the queue model of `AdmissionControlTest` checks this.

## What still grows

- A `mergeE` at a hot vertex scans off the loop, and passes all of its bucket's unwritten and later changes: 12% of a starved node.
- A barrier repeats up to 256 decisions, 4 KiB. A leader with 150 ms of delay and 800 prepares a second sent 0.8 MB/s of barriers.
- A front server's young collections copy every request in progress: 0.3 cores at 470 ms with a heap of 650 MiB.
- Writes are still preferred, so a leader that can just handle its writes serves few reads.

## Round trips of writes

By the scaling model's count, a payment, a card update and a new account take four sequential round trips: the timestamp, the reads, the prepare and its replication. `link_device` takes five, as does the four-hop read.
On 30 machines, in single runs:

| Offered per second | p99 of writes, ms | p99 of traversals, ms |
| --- | --- | --- |
| 75,000 | 124 | 152 |
| 110,000, with 9% on the hot keys | 114 | 132 |
| 147,500 | 162 | 184 |

Both have the same limit across machines, so writes are not what misses it. Running a write at an older snapshot, to overlap its timestamp, was therefore not built.
