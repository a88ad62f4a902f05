# The retry storm of a cold cluster

## Problem

Traffic that met a cold cluster at the full rate caused 1.5 million retries in 20 s on 30 machines. I first suspected [deoptimization](warm-up.md#retries-after-a-complete-warm-up), and was wrong: the large storms follow warm-ups that **have not ended**.

| Case, one run each | Retries | Failed |
| --- | --- | --- |
| 30 machines after their warm-ups, 50,000/s | 1 | 0 |
| The same machines, 60,000/s, 17 s after all front servers had restarted with the front cache | 317,458 | 6,111 |
| 12 nodes on 14 cores after their warm-ups, 16,800/s; two runs | 0; 0 | 0; 0 |
| The same, after a kill of all nodes under that traffic | 1,345,114 | About 470,000 |
| 12 nodes on 14 cores after their warm-ups, 15,000/s from a cold generator; front servers with heaps of only 270 MiB | Not recorded | 34,444 |

The last row shows that a complete warm-up is no guarantee. Its cause was not isolated. Two of [five later starts](../measurements/failures-at-peak-traffic.md) at 26,044/s also had about 73,000 retries.

On the machines, two front servers had lost two cores each to their hosts, and had run under 2,000 of their 80,000 sample requests. `/health` was 200, because no other front server was ready.
One of them refused 10,000 to 20,000 requests a second and completed 400. Its sample requests continued for about 6 s, since only completed requests counted as clients.

After the kill of all nodes, the private clusters of the storage and index nodes ran for 25 s and took about 4 of the 14 cores, without their compilations. They first competed with the replay of the logs. They then continued,
because the front servers shed nearly all traffic, so that no storage node reached 5,000 reads. Index nodes ignored clients altogether.
Each front server's lane had also admitted 4,500 to 16,000 requests before it began to shed: its timer takes no sample while one iteration reads the sockets. 84,000 requests timed out.

## Options

3 front, 6 storage and 3 index nodes on 14 cores, with 1 million edges. All nodes were killed and started under 16,800 operations/s. The log to replay differed between the runs.

| Option | Failed | Seconds in which 1% of the traversals failed | Verdict |
| --- | --- | --- | --- |
| No change | 414,480; 448,415; 411,118 | 27; 30; 27 | |
| A. Refusals and searches count as clients, and the samples wait until the replicas have rejoined | 350,162; 302,995 | 25; 22 | Too early: a replica rejoins before it has replayed its log |
| A, and a stalled cold lane admits at most 2,048 | 272,145 | 19 | Within the noise of A |
| The same, and each refusal is sent 100 ms late | 333,773; 300,681 | 24; 22 | Rejected, see below |
| The same, and a cold lane's limit stays above 1,024 | 253,245; 276,868 | 18; 21 | Rejected: no clear gain, and admitted requests take up to eight times as long |
| **The samples also wait for the replay, and for 0.5 s without a client request; a stalled cold lane admits at most 4,096** | 243,903; 248,783; 223,608 | 17; 17; 16 | Chosen. Alternated with the last two runs of the first row |

Retries fell from 1.06 to 1.11 million to 0.69 to 0.76 million. **The bound on a stalled lane has no measured gain by itself.** It is kept because it enforces the cold backlog that admission already had as its limit.

**Cost.** A new cluster's storage and index nodes begin their samples about 4 s later. A node whose clients send a steady light load waits for half of `--warm-up`. Front servers do not wait, since they would then reach their limit.

**What remains is compilation.** During the last 12 s of the outage all cores were busy, about half of them in the compilers of the 12 JVMs. The [ahead-of-time cache](warm-up.md#the-ahead-of-time-cache) holds no compiled code.

## Late refusals

The benchmark's sender and many load balancers choose the connection with the fewest open requests. A server that refuses at once has few, so it attracts traffic.
I expected a refusal after 100 ms to correct that, and to spread a request's retries over more than 42 ms.

One of two front servers was restarted without a warm-up, at 16,000/s on 7 cores. Two clusters ran the variants in different orders, because each run left a larger graph and failed more.

| Variant | Failed, by the position of the run |
| --- | --- |
| Neither change | 2nd: 40,629; 3rd: 39,538; 5th: 58,265; 6th: 59,617 |
| The bound on a stalled lane | 1st: 37,297; 3rd: 40,173; 4th: 39,027; 6th: 59,565 |
| The bound and late refusals | 1st: 25,771; 2nd: 38,287; 4th: 38,709; 5th: 57,348 |

Runs at the same position differ little. That cluster was still overloaded after 10 s, so the test says little about one with spare capacity. Without a measured gain, refusals stay immediate.

## The first traffic of a warm cluster

A cluster whose warm-ups had ended still had tens of thousands of retries in some starts at 26,044/s. Samples of every thread showed why. For 4 s, all 14 cores were busy: six in the optimizing compilers,
three in reads that missed the storage nodes' empty caches, and two in the cold generator. But the lanes had begun to shed before that, 0.3 s after their first request. A lane that has completed under 400 requests by then looks
as slow as one without a warm-up, so admission ended its cold phase.

After a complete warm-up, a lane's rate now includes a credit of 2,048 requests instead of 128, and its backlog may reach 8,192 instead of 4,096.

| Retries in the first traffic of a new cluster, 14 cores | Runs, not alternated |
| --- | --- |
| Before | 73,982; 73,127; 0; 0; 0; 61,889; 37,002 |
| After | 627, through proxies; 0; 0; 0; 0; 0 |

**Cost.** A real overload right after a start has a queue of up to about 2 s before it is shed. In the queue model, my first version stayed at that delay, because the cold phase resumed whenever the limit held the backlog at 8,192. That backlog now ends the phase.

A lower priority for the compilers' threads was not built: after a restart of all nodes, the outage lasts until they are done. The [ahead-of-time cache](ahead-of-time-cache.md) removes most of the compilation instead.
