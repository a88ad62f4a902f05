# The storage node's event loop

## Problem

All protocol code of a storage node runs on one thread, which is what makes it deterministic in the simulator. That
thread bounds the node. Under the workload, its profile was 44% reads, of which more than half was waiting for main
memory in the read cache; 15% sockets; 14% encoding and decoding; and 15% applying commits and admitting prepares. In a
cluster of 120 partitions a request carries only a key or two and a node has a connection from every lane, so the share
of sockets grows.

All figures are from throwaway drivers against one storage node with 2 million cached vertices, read uniformly, on a busy
host (load average 30 to 83 on 32 cores). Trust the ratios.

## Memory latency

100,000 requests a second of three keys each, on one connection. Each row adds to the one before.

| Change | Loop CPU per request, us |
| --- | --- |
| None | 6.0, 6.1 |
| `-XX:+UseTransparentHugePages` | 4.7, 4.9; later 4.6, 4.6 |
| Probe the cache for all reads of an iteration before running them | 2.7, 3.0 |

A variant that probed once per node instead of once per partition gave 2.2 and 2.8, which is within the noise, and was
dropped. Huge pages are off for the one-core nodes of a large local cluster, where footprint matters more.

## More threads

| Option | Assessment |
| --- | --- |
| Several loops per node, each with its own partitions, log and connections | Not built. A node leads about two partitions, so it gains at most a factor of two, and it halves every batch of messages and syncs. Running two smaller nodes on a machine has the same effect |
| Reads on other threads | Not built. The cache, the history and the lock table would need synchronization on the hottest path, outside what the simulator explores |
| Sockets and TLS on other threads (`--io-threads`) | Built; protocol code is untouched |

200,000 requests a second of one key each, over 40 connections, three alternating runs:

| `--io-threads` | Loop, us per request | I/O threads, us per request | Total |
| --- | --- | --- | --- |
| 0 | 4.5, 4.0, 4.6 | | 4.5, 4.0, 4.6 |
| 1 | 2.3, 1.8, 1.9 | 3.1, 3.8, 3.9 | 5.4, 5.6, 5.8 |

One thread halves the loop's load, from about 0.9 to 0.4 cores, and costs 20 to 40% more CPU in total. The headline
figure is throughput per core, so it is off by default. It is for a machine whose loop is saturated while cores are idle.
A single run with two threads coincided with a stall of the host and shows nothing.
