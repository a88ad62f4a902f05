# Where the time goes at full size

## Question

Release 0.3.0 has never run on 120 machines, and the last run of 0.2.0 had saturated generators and a collector option that is gone.
One host shows CPU per operation, but not what 100 machines that all talk to each other wait for. Before the speed work of 0.4.0 chooses its targets:
at 590,000 operations/s on 40 front, 60 storage and 20 index machines, are the machines computing, sending, on disk or waiting, and which ones are last?
A smaller cluster cannot answer that, because frames per operation grow with the number of peers.

## Method

Release 0.3.0 (`2bbef676`) with default settings on 120 virtual machines of 4 cores: 2 lanes, 3 storage loops, 180 partitions, 10 index shards. 200 million edges, 20 generators,
three client retries. One cluster and **one run of each step**, in the order 150,000, 300,000, 590,000 and 400,000/s, so later steps read more keys. No machine was replaced, and no answer was wrong.
The network is a tunnel in user space with an idle round trip of 2 ms, which runs on the machines' own cores.

Every machine recorded `/proc/stat`, each thread's CPU and run-queue time, `/proc/diskstats`, TCP's smoothed round trips and its `/metrics` every 3 s. "Computing" is the node's user time.
"Sending" is its system time, which includes the file system calls, plus the CPU of everything else on the machine: the tunnel, the kernel's network processing and the recorder. "Disk" is I/O wait, and "stolen" is what the host withheld.

## The table

| Phase | Took | Limit, and how it is counted | Half; 90%; last | Computing; sending; disk; stolen; idle, % of a machine | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start | 47 s | About 5 s: a JVM's start and one election | Storage 35; 44; 47 s. Index 16; 20; 25 s. Front 10; 10; 11 s, while still warming up | Not divided: it is the warm-up | A slower machine: the last lost 1.9 cores to its host, and the median 0.2 |
| Load | 182 s | 25 s: 9.9 us per edge and replica on 240 cores | All at once, since each batch spans all partitions | Storage 19; 20; 3; 12; 46 | No tail. Storage waited for the one loader, whose machine was 7% idle |
| 150,000/s, 20 s | All completed | Traversal: 7.6 ms for its 3.8 round trips of 2 ms; 2 ms if it needed one | Traversal p50 121 ms, p99 373. Write 89, 311 | Front 21; 24; 0; 18; 36. Storage 15; 31; 4; 18; 32 | Slower machines; see below |
| 300,000/s, 25 s | 299,769/s; 0.08% failed | The same | 150, 528. Write 112, 393 | Front 27; 22; 0; 19; 32. Storage 19; 28; 3; 16; 33 | The same |
| 400,000/s, 24 s | 396,127/s; 1.0% failed | The same | 162, failed. Write 113, 528 | Front 32; 24; 0; 15; 30. Storage 23; 28; 3; 15; 31 | The slowest front servers refused; the median one did not |
| **590,000/s, 45 s** | **498,259/s; 15.5% failed** | 6.2 million/s: 50 us per operation on the 310 cores that the tunnel and the hosts leave. The run was **12 times** that limit | 395, failed. Write 182, 3,342. 45% of the searches failed | Front 38; 24; 0; 13; 25. Storage 28; 26; 3; 15; 28. Index 14; 12; 0; 9; 65 | More work: every front lane was saturated |

| Offered per second | CPU per operation | Keys per operation | Frames per operation | A lane: running; runnable | A storage loop: running; runnable | Send interval of a front server |
| --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 679 us | 36 | 4.6 | 49%; 20% | 27%; 28% | 5.7 ms |
| 300,000 | 402 us | 42 | 1.9 | 61%; 16% | 31%; 27% | 8.7 ms |
| 400,000 | 347 us | 54 | 1.4 | 72%; 13% | 35%; 31% | 9.0 ms |
| 590,000 | 336 us | 49 | 1.0 | 82%; 9% | 38%; 31% | 9.0 ms |

## What it shows

1. **Latency is waiting for the slowest of 60 nodes, once per hop.** At 300,000/s, the median was 58 ms for a timestamp and one read, 109 for one hop with its rows, 178 for two hops and 225 for four.
   A round thus costs about 50 ms. Of that, up to 9 ms is the wait for a frame. TCP's round trip was 9 ms on a front server's median connection and 34 ms on its slowest. The rest is not measured; the loops' run-queue times suggest queues.
   Fewer rounds and fewer peers per round are the only large gains, so the front cache matters more here than on one host.
2. **The tail is stolen time.** A front server's mean read latency correlates with its stolen time at 0.93: 107 ms with none, and 280 ms with two cores stolen. 12 of 60 storage machines lost more than a core.
   The cluster moved leadership 11 times, and front servers began to avoid a replica 8,968 times in all and ended that 8,531 times, so that rule oscillates.
3. **Throughput ends at the front lanes,** at 91% running or runnable, with a quarter of each front machine idle. A lane pair spent about 130 us per completed operation, refusals included.
   The samples of one front server at 400,000/s: `read` 21%, the executor 16%, the transport 11%, the server 8%, codecs 8%, plans 7%, routing 6%, transactions 5%.
4. **Batches by partition have dissolved.** With 180 partitions, a read has 1.3 keys, so each key pays for a read's objects, routing and headers at both ends. On one storage node, 41% of the samples were in `storage.graph`, and 16% each in codecs and `storage.partition`.
5. **Most of the CPU is fixed.** From 150,000 to 400,000/s, one more operation cost 145 us, on top of 80 cores. The frame rate does not grow with the load. Storage machines spent more on sending than on computing below 590,000/s, and
   each of their three loops waited for a core about as long as it ran, although 30% of the machine was idle.
6. **The index tier fails next.** Searches by phone and by range go to all 10 shards, and a search waits for a pull. At 590,000/s with retries, index nodes got 17,000 searches a second instead of the expected 11,400,
   some queues reached their limit of 8,192, and calls timed out while the loops were 43% busy at the median and 85% at most. The cause of the timeouts is not known.
7. **The disk is no limit.** It was busy 30% of the time with 280 to 440 syncs and 2 to 4 MB a second.

## Wrong guesses

I expected the hottest storage node to be the limit, as in earlier runs. It read 1.5 times the median's keys, and the busiest loop of the cluster ran 64% of the time.
I also expected 20 generators to suffice. The busiest used 80% of its machine at 590,000/s and 84% at 400,000/s, retries included, so the next run needs more or larger ones.
