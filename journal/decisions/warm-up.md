# Warming up before a node is ready

## Problem

A new cluster of 2 + 3 + 2 nodes with 2 million edges, offered 15,000 operations/s at once, failed 16,516 requests without any warm-up.
The optimizing compiler needs about 30 CPU seconds for a front server's paths, and the profiling code that runs meanwhile is several times slower.

## Options

| Option | Result |
| --- | --- |
| 4 s of rolled-back queries from a front server against the real graph | Built first, and removed. It reached no commit, log, index or socket code, found nothing to read in a new cluster, and did nothing for a restarted storage node. 4 + 6 + 4 nodes failed 13,000 requests at 20,000/s |
| Writes to the real cluster | Rejected unbuilt: they would load its other nodes and enter its logs |
| An ahead-of-time cache | Not tried. In JDK 25 it holds classes and profiles, but no compiled code |
| A private cluster of all three tiers in each process, on real sockets and files | Chosen. A compiler directive keeps the optimizing compiler off the other tiers |

## Measurements

One run each, on a 32-core host with a load average of 40 to 55. The generator's own start gives a first second of 270 to 420 ms on a warm cluster.

| Warm-up | Cluster start | Failed | Retries | p99 of the first seconds, ms |
| --- | --- | --- | --- | --- |
| None | 5 s | 16,516 | 82,120 | Timeouts for 5 s, 864, 167 |
| Cut off at 30 s, after 37,000 to 47,000 requests | 34 s | 33 | 21,178 | 3,326, 2,933, 1,917, 995, 111 |
| 100,000 requests and an idle compiler | 53 s | 0 | 0 | 541, 264, 62, 43, 25 |
| 40,000 requests and an idle compiler, throttled while 100 compilations are queued | 29 s | 0 | 298 | 1,475, 1,212, 586, 79, 81 |

The last run also had a newer admission control. I had expected the request count to bound the warm-up, but the compiler does: its two
threads were busy for 15 of 21 s, while the requests took three more cores from it. Hence the throttle.

The default is 80,000 requests with the throttle. As the host's load fell, that cluster started in 27 s and had no failure or retry, with a p99 of
170 ms in its first second and 27 in the next. `bench restart` then restarted all seven nodes at 15,000/s, each in 7 to 19 s, and no request failed.
p99 was outside the limits for 9 s in a row while one of the two front servers carried all requests.

## Restarts under load

`bench restart` ran on 16 cores of a shared 32-core host, with 2 million edges; one run each.

| Cluster and rate | Change | Failed | Longest time outside the limits |
| --- | --- | --- | --- |
| 2 + 3 + 2 nodes, 15,000/s | | 25,049 | 52 s |
| 3 + 3 + 2 nodes, 11,000/s, half of the highest rate within the limits | Spread the leaderships; fill the cache | 0 | 6 s, at up to 69 ms |
| The same, on a quieter host whose peak was not searched again | Return the leaderships one at a time | 0 | 2 s |

The first run had three causes. One of two front servers cannot carry half of a peak that the front servers set. A stopping node gave every
leadership to the first follower with the longest log, so one node led five of six partitions. And that node had just restarted with an
empty read cache. The changes were not measured separately.

On 4-core machines at 120,000/s, a restarted storage node's catch-up left the warm-up 7,860 requests in its 40 s. It then got its
leaderships, and 60% of all requests failed for 35 s. A longer limit would also delay every start on a busy host, so readiness keeps the
limit, and only the transfers wait for the end of the warm-up.

## After a full stop

A closed port refuses 30 s of traffic, and a cold cluster failed about one second's worth. So a front server takes clients at once if no
other one is ready, and a node ends its warm-up after 5,000 real requests. Skipping the warm-up in that case was rejected, because
a new cluster has no clients yet and would stay cold.

## Fourteen nodes

`bench restart` on 4 + 6 + 4 nodes and 32 cores, with 2 million edges. **No run kept p99 within the limits.**

| Rate | Machine | Failed | Longest time outside the limits |
| --- | --- | --- | --- |
| 32,500/s, half of the highest completed rate | Builds ran beside it, and its host took about two cores | 94,412, nearly all in 10 s of the first storage node's warm-up | 227 s; p99 was 31 ms from the start |
| 15,000/s, half of the highest rate within the limits | A slower one, which lost 0.6 cores | 0 | 5 s. The interval ended before the last two index nodes |
| The same, for long enough | The same, which lost 0.9 cores | 0 | 18 s, at up to 41 ms. The worst second had 66 ms |

In the last run, p99 was about 14 ms once only index nodes restarted. Whether the warm-up's use of shared cores and the shared disk causes the difference was not established.

## Compiler options of front servers, and a warm-up that is cut off

Front servers now have the compiler options of storage nodes. From a cold start, the compilers of a front server used 36 and 44 CPU seconds instead of 62 and 82, and a warm lane
0.264 cores instead of 0.266. They did not shorten the warm-up, three quarters of which is outside the compilers. Index nodes were not measured, and keep the defaults.

Seven nodes that started together on a starved host ran 8 to 14 requests in their 40 s, logged `Warmed up` and reported ready. A warm-up that fails, or reaches its limit with
fewer requests than it needs, now logs a warning, sets a metric and appears in `cluster status` for ten minutes. The node is still ready: a cluster of cold nodes is better than none,
and a cold lane now [sheds load](../bugs/front/restarted-front-server-sheds-no-load.md).

## Retries after a complete warm-up

Runs that began at the full rate had up to 224,000 retries, although every node was warm. The cause is **deoptimization**. The optimizing compiler leaves out each branch and receiver type that the warm-up never reached, and
discards the method when a client does. In the first 20 s of the benchmark, a front server's compiled code met 224 such traps and a storage node's 96, in about 100 and 50 methods. Compiling those again took 3 CPU seconds on each, during which
they ran several times slower. A second wave followed once the backlog reached the code for overload.

One front server, three storage nodes and one index node on 8 shared cores, offered 11,000/s right after the start; one run each:

| JVM options | Warm-up, s | Retries; failed | Compilers after it on the front server; on a storage node, CPU s |
| --- | --- | --- | --- |
| The defaults | 52 | 43,913; 12,463 | 2.9; 3.1 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, which compile every branch | 39 | 0; 0 | 1.3; 0.9 |

On a quiet 32-core host those options cost 4 to 6% of the front servers' CPU and 3 to 4% of the storage nodes', at 45,000 and 90,000/s, in one run each. That is paid for the life of the process, so they are not the default.
At 42,000/s, about 60% of its capacity, that host had no retry after a warm-up. More kinds of sample requests were rejected: the traps were spread over Netty, the JDK and every layer, and each application would reach others.

## The ahead-of-time cache

JDK 25 can store the classes and method profiles of a training run, in 83 MB. It stores no compiled code. Trained on a front server's warm-up, on 8 shared cores, alternately:

| | Without | With |
| --- | --- | --- |
| From the launch until the warm-up begins, s | 1.2; 0.9 | 0.8; 0.7 |
| Until a front server is warm, s | 20.6; 18.6 | 16.4; 18.5 |
| Its CPU seconds until then | 59; 57 | 48; 47 |
| Failed at 7,000/s right after a start of five nodes without a warm-up | 16,563; 25,363 | 18,370; 21,424 |

I had expected the stored profiles to shorten the cold phase under traffic, but it lasted 4 to 7 s either way. Two seconds of a warm-up do not pay for a training run per JDK and build, so I left the cache out.

Three more alternating runs of one front server, with the build of the release, agreed. Its warm-up took 18.3, 17.7 and 18.5 s without the cache, and 16.4, 15.5 and 14.3 s with it. Its CPU seconds until then
were 52.2, 52.7 and 52.9, against 42.3, 42.9 and 42.1. That is a fifth of a start, but no safe default: the file of 85 MB fits only one JDK and class path, so each installation would have to train and store its own.
A cache that is trained on real traffic gains more, and is [now an option](ahead-of-time-cache.md).

## The private cluster's password

The warm-up hashed its random secret twice with the 600,000 iterations of a password. Samples of the threads showed about 3 s for that, during which no sample request ran. It now uses 20,000.
A warm-up that clients ended in that time also logged an internal error, because the verification outlasted its loop.

## Ready, but still compiling

Clients' requests end the sample requests. After a restart of all nodes, a storage node then reported ready 12 to 15 s before requests stopped failing. It now also waits for idle compilers, up to its time limit. That shortens no outage; it makes `/health` true.
