# Writes that check a busy vertex

## Problem

A read condition covered a label's whole list. A payment that checked an empty past window conflicted with every new payment to
the same seller, and clients that checked the newest ten retried against each other until their deadlines.

## Options

| Option | Verdict |
| --- | --- |
| Conditions hold ranges of storage keys | Not built. Keys depend on the partition's dictionary and edge order, and an order may be migrating |
| Conditions hold the query's filters | Not built. A `within` list would be replicated for each vertex, and tested against each change |
| Conditions hold inclusive bounds on values | Chosen. They need no edge order, and leaving one out is always safe |
| Snapshot isolation validates no read | Not built. Appending to a list and `mergeE` read internally, so acknowledged values would be lost and edges duplicated |
| Snapshot isolation validates what is both read and written | Chosen |
| A fixed margin before the deadline | Not built. One that suits a loaded cluster refuses every request with a short timeout on an idle one |
| A margin from recent commit latencies, at most 100 ms | Chosen. A leader also waits for locks for at most a quarter of the remaining time |

Real conflicts on a list use the queue that counters use.

## Measurements

`bench checked-payments`, one front server with two lanes and three storage nodes, 5 s each, three runs that alternate with release 0.1.0.
The host's load average was 60 to 160, so compare only neighboring rows of one column. Payments per second:

| Clients | 0.1.0 | With ranges, the queue and the option |
| --- | --- | --- |
| One checks a past window | 0.8, 0.8, 1.6 | 45, 29, 60 |
| Each of four plain clients beside it | 137, 124, 111 | 64, 40, 87 |
| 16 plain, before and after the next row | 1,658 and 2,108; 428 and 1,438; 1,767 and 825 | 517 and 912; 476 and 532; 1,000 and 947 |
| 16 check the newest ten, with `isolation` set to `snapshot` | 192, 101, 130 (the option is ignored) | 534, 429, 457 |
| 16 check the newest ten, serializable | 162, 115, 148 | 175, 101, 255 |
| Their p99 in ms | 692, 819, 815 | 211, 385, 157 |

No run had an unknown outcome. Plain payments were slower than on 0.1.0 in most runs; that build also had several loops per node, and the cause was not isolated.

**Snapshot isolation keeps 47 to 85% of the unchecked rate, and the goal was 80%.** A read of the newest edges must wait for the
pending payments, any of which may be acknowledged, and that probably adds a replication round to each request. An older snapshot would
avoid the wait, but a client would no longer see its own last payment.

The queue cut the p99 but hardly raised the rate. Each request of a batch made its own round trips while the batch held the
turn, so a batch now prefetches the vertices of the earlier attempts and reads the seller's list once. That change has not been timed.

## On a quiet machine

`bench checked-payments --duration 5`, three rounds on a virtual machine with 8 cores, after reads stopped waiting for the logging of decided commits. No run had an unknown outcome.

| Payments in 5 s | Runs | Share of the unchecked rate |
| --- | --- | --- |
| 16 plain clients | 17,392; 18,309; 19,135 | |
| 16 check the newest ten, snapshot isolation | 15,228; 13,642; 14,907 | 88, 75 and 78% |
| The same, serializable | 4,856; 4,605; 4,458 | 28, 25 and 23% |
| One checks a past window, and each of four plain clients beside it | 924 and 1,219; 994 and 1,240; 878 and 1,221 | 76, 80 and 72% |

The goal of 80% for snapshot isolation is still missed in two runs of three. The check adds about 1 ms to a payment of 4.3 ms.
