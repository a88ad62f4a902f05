# A storage loop per core

## Problem

In 0.1.0 one event loop ran all partitions of a storage node, so a node used about one core for requests however many it had.
A skeleton of the data plane needed three loops on each machine of 4 cores.

## Which loop owns a partition

| Option | Verdict |
| --- | --- |
| `partition % loopCount` | Node i of 60 leads i, i+60 and i+120, which all get the same loop of three |
| A file that lists each partition's log | It must be synced before a new replica opens, and can disagree with the logs |
| **The log that holds the group's state** | Chosen. A log keeps the term and vote of a removed replica, so the assignment is never lost. The newest segment names all groups |

A new replica gets the loop with the fewest led partitions, or the fewest replicas. If the assignment is invalid or uneven at
start-up, all logs are copied to a new generation, which an empty marker file commits. The shared log of 0.1.0 is log 0 of
generation 0. Leaderships that move while the node runs can leave its loops uneven until the next start.

The first version divided the cache by the loop count. An upgraded node with 6 replicas and 12 loops would have lost half of
it. The cache is now divided when the first map arrives, among no more loops than the node has replicas.

## Messages

A sender cannot know the receiver's loops, so each Raft message and each index pull names one partition; they still share
frames. Scattering a pull on the receiver would have made its response miss the frame of its request. With 120 idle
partitions on three nodes, the loops use 62 to 74 ms of CPU a second in all, against 54 to 69 ms in 0.1.0. Raft is a quarter
of that, so quiescing idle groups was not worth a protocol change.

## Pacing

Appends are built when the transport's frame is due. A leader's sync may wait one send interval, in parallel with the round
trip, and a follower's half of one.

The first version followed the send interval all the way down: appends had no floor, and syncs one of 1 ms. That was wrong on
one host, where the interval is about 1 ms. At 50,000/s, storage took 130 us per operation with one loop and 224 with two, against
105 in 0.1.0; other changes are included. With two loops, the disk threads were 16% of the CPU, handing them the syncs 2.6%,
the metadata loop 12% for sockets that it only passed on, and Raft's own logic and encoding about 4%.

| Change | Effect |
| --- | --- |
| Syncs at least 2 ms apart | 116 us at 45,000/s with one loop, together with changes to the transport |
| Appends at least 2 ms apart, unless the send interval is longer | 2,035 messages instead of 11,032 for 5,000 simulated proposals in a second |
| No sockets on the metadata loop | With the row above and three loops, 231 to 251 us of loop CPU per operation instead of 243 to 284 |

The last row is one pair of runs at 3,000/s, at a load average of 170 on 32 cores. With one loop such a pair showed no gain from the
floor on appends, probably because contention already batched the work. Neither change has its own figure from a quiet machine.

On 15 storage machines with three loops each, the disk threads were 12% of the CPU, and Raft's work on the loops 3.7%, of which the
restart record was 0.8 points.

Each loop syncs its own log, so a loop has a fixed cost of up to 500 syncs a second. One log writer for all loops would remove it,
at the price of a structure that threads share. It was not built.
