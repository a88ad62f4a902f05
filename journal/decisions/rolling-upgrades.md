# Rolling upgrades

## Problem

Release 0.1.0 demanded an equal wire version, and an unknown log entry stopped a follower, so every format change needed a
full stop. A rollback is safe only while no node has stored a newer format, and an older release must know when that has happened.

## Options for recording the version

| Option | Result |
| --- | --- |
| Record it when a node installs the map | Rejected. A follower logs the map, or a partition's `RaiseFeatureVersion`, before it can install that map |
| Ask every node to record it, then raise it | Rejected. It misses a node that joins later or returns with an old disk |
| Store it in the identity file | Rejected. A directory of 0.1.0 gets its identity only after its first map has been checked, and that map must wait for the record |
| Every Raft message, snapshot offer and map names a version, and the receiver drops it until a file of its own names that version | Chosen. It costs one byte per Raft message, and the messages of two syncs, once per upgrade |

Nodes exchange version numbers and not the enum, because an older release cannot decode a later constant. For the same reason it
cannot decode the map at all, so a front server or an empty node asks for the number alone in order to exit with the cause.

The finalization decides on heartbeats that arrive after the request. A node that is rolled back in the remaining milliseconds
exits at the first message of the new version.

## Tests

One simulator seed in eight starts at feature version 1, restarts its nodes, and finalizes during the faults. The first run failed
6 of 100 seeds: I had assumed that only the first loop sees a new version first, but a data loop can get it from a leader, and
then called the first loop through a method that is not thread-safe. After that fix 600 seeds passed.

`RollingUpgradeTest` compiles `verification/next-release.patch` and rolls real processes. Its first run failed in the harness,
which restarted a front server with the older build after the finalization; the node refused, as it should.
Its second run found a real fault: `cluster upgrade finalize` failed as retryable, because the metadata leadership returns to a
restarted node just when the operator runs it. The front server now repeats the call with the new leader.

## The stop from 0.1.0

Release 0.1.0 wrote the benchmark's graph and a `datetime` index on 2 + 3 + 2 nodes, and ran traffic just before the stop. Seconds count from the
start of `cluster stop`; one run each, with `--warm-up 0`, on a busy host.

| Edges; indexed dates | Stopped | First write and search | Date index rebuilt | Labels counted |
| --- | --- | --- | --- | --- |
| 2 million; 100,000 | 3.3 | 13.3 | 18.4 | 16.1 |
| 20 million; 1 million | 3.6 | 12.1 | 18.6 | 50.4 |

At 3,000 operations/s during the migrations no request failed, and `index verify` was clean afterwards.

On a virtual machine with 8 cores, one run each, the stop was longer, and `bench run --rate 3000` began at once after the first search:

| Edges | Warm-up | First write | Status clean | Failed of 60,000 in the next 20 s |
| --- | --- | --- | --- | --- |
| 2 million | Default | 22.8 | 41.8 | 0 |
| 20 million | Default | 31.0 | 97.7 | 14% |
| 2 million | None | 20.4 | 31.0 | 76% |
| 20 million | None | 20.0 | Over 100 | 98% |

Seven warm-ups share those cores with the start-up, the migrations and the generator. Without them the stop does not grow with the data,
but the cold nodes cannot carry the load. Whether the 8 s between the two default runs come from the data was not established.

On 32 cores, with the default warm-up and a client that polled, the first write and search succeeded after 11.6 s with 2 million edges and 17.5 s with 20 million, in one run each.
`index verify` was clean. The larger cluster has more log to copy and replay, which is bounded, but that was not shown to be the cause.
