# The fixed costs of a search and of a request

The profile of 200 million edges at 50,000 operations/s put the index tier at 15 to 22 us per operation, although only
4% of the operations reach it, and the decoding, checking and compiling of a request at 14% of a lane.

All runs below had 8 cores of a 32-core AMD EPYC virtual machine, shared with builds and tests.

## Decoding and compiling

A throwaway driver decodes, checks and compiles 590 requests in the workload's mix, with warm caches. Times are medians
per request, in three alternating runs; allocation repeats within 3%.

| Step | Before, ns | After, ns | Bytes before | Bytes after |
| --- | --- | --- | --- | --- |
| Frame and GraphBinary: an array reader, `StringCache`, no copies of arguments | 2,032, 2,316, 1,985 | 1,053, 1,197, 766 | 2,983 | 1,325 |
| The same step, then with `RequestFrameDecoder` | 1,053, 1,197, 766 | 976, 841, 484 | 1,325 | 1,379 |
| Checking. Its code is unchanged; step names are now interned | 642, 754, 648 | 225, 252, 180 | 150 | 150 |
| Compiling: interned names, and loops for four streams | 2,115, 2,494, 2,136 | 1,534, 1,569, 1,151 | 1,905 | 1,525 |

What remains of the compiler is flat, with no method above 2% of the driver. The response buffer is now sized from the
results instead of growing from 256 bytes; that has no measurement of its own.

## Pull rounds

Almost half of the index loop's time was in the kernel: 28% being woken, and 14% sending, mostly pulls. To give two
index nodes the search rate of the large run, every read of `bench run` became a search: 3,500 operations/s on 8 million
edges, with 2 front and 3 storage nodes. Each variant ran twice, alternately.

| Variant | Pulls per search | Index loops, us per operation | p50 of a search by phone, ms |
| --- | --- | --- | --- |
| Before | 1.67, 2.57 | 170, 163 | 7.3, 2.9 |
| The replica is chosen by time slice | 0.59, 2.18 | 97, 114 | 15.2, 2.9 |
| And the round delay falls slowly | 0.76, 0.76 | 112, 104 | 5.0, 4.6 |
| Before (an earlier series) | 1.65, 1.54 | 173, 176 | 8.6, 8.0 |
| Only the slowly falling delay | 0.84, 1.42 | 156, 161 | 15.5, 6.0 |
| That, and a 1 ms tick from 3,000 messages/s | 1.03, 1.35 | 169, 170 | 10.4, 6.1 |

The runs with a high p50 competed for the cores, which batches searches by itself.

- **Time slices.** A random choice makes both replicas pull all the time. Always preferring one would halve the rounds
  too, but also the capacity, and leave the other cold for a failover. The snapshot timestamp is a clock that all front
  servers share, so they alternate together.
- **The delay** was computed from the last round alone. A round with one search set it to zero, so the next round had one
  search as well. Remembering it costs a search about 2 ms at this rate; a sequential caller still waits for nothing.
- **Pacing the index loop** gained nothing: `parkNanos` took over the cost of the wake-ups.
- The storage loops did not get cheaper at this low rate (419 us with slices alone, 448 and 454 with both). We suspect
  that fewer pulls shorten their tick, which follows the message rate; that is not measured.
