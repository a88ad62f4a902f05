# Bulk load as ordinary transactions

## Problem

200 million edges must load in 10 minutes on 32 cores, which is 96 us of CPU per edge over all tiers and replicas. The
load must be replicated, keep unique values and edge endpoints valid, leave the index exact, and survive an interruption.

## Options

| Option | Assessment |
| --- | --- |
| Gremlin requests of a few dozen elements | Needs nothing new, and is how the benchmark loads JanusGraph. It pays for a traversal step per property and a commit per few dozen rows |
| Sort offline and ingest RocksDB files | The least CPU, but it bypasses the log, so replication, unique claims, endpoint checks and the index each need a second implementation. Not built |
| **Binary batches of thousands of rows, one transaction each** | Chosen. One write path, with every promise of a normal write |

## Making a batch safe to resend

An idempotency key per batch was the first plan. It expires, so a load resumed a day later would duplicate edges, and it
does not help when a corrected file shifts the batch boundaries. Instead rows are upserts: the server reads the element,
merges the row and writes only a difference. Resuming is running the same command, with no checkpoint file. A repeat of a
2.3 million row load took 5.3 s, against 26.6 s for the first.

Generated edges have no supplied id, because each id would cost a claim. The loader numbers an account's edges from 0, which
takes at most 2 bytes per half instead of the 8 of a random id. The existence of a batch's first edge proves that the batch
was applied.

A refused batch is halved until the bad rows stand alone. The server therefore needs no per-row error protocol, and every
check of the commit is reported with its line.

## Measurements

All on a busy machine (load average 20 to 80 on 32 cores), one run each, including JVM warm-up. The times say more about
the other jobs than about the settings; the CPU figures are steadier.

15 million edges on 4 front, 6 storage and 4 index nodes:

| Rows per batch, batches in flight | Time | Front us/edge | Storage us/edge | Index us/edge | Resent |
| --- | --- | --- | --- | --- | --- |
| **4,000 and 32** | 63 s | 6.8 | 38.8 | 2.4 | 0 |
| 4,000 and 96 | 97 s | 9.2 | 46.2 | 2.3 | 41 |
| 1,000 and 96 | 97 s | 7.3 | 42.3 | 2.3 | 0 |

The loader itself used 3.7 us per edge. More batches in flight did not help, so the default stays at 8 per front server.
The storage nodes' stores held 127 bytes per edge over three replicas.

CSV edges with string ids and supplied edge ids cost about twice as much: 21 us on the front servers and 79 us on the
storage nodes per edge, for 2 million edges.

Storage takes four fifths of the CPU. In the edge phase that is compaction (21%), memtable writes (18%), sorting the
write-back batch (14%) and applying (13%). The vertex phase ran at about 150,000 vertices/s, and its largest single cost
was a synchronous read of each unique claim on the event loop (13%).

After `kill -9` of the loader, and of a front server and a storage node during the resumed load, the graph had exactly
its 3,000,000 edges, `index verify` was clean, and the benchmark found no wrong answer.

## Files as people save them

Of 77 variants of a sample file, 45 gave the same rows, and 20 were refused with the line and the cause. The others change
the data itself, such as a missing column, a total row or a property name in capitals. Values such as `1,5` and
`01/02/2024` are refused rather than guessed. The CSV library accepts an unclosed quote by default and would read the rest
of the file as one value, so that is turned off.

## Loading a cluster of 240 processes

Eight batches per front server are 640 on that cluster: 2.5 million rows in flight on a host that applies 300,000 a
second. Batches outlived their timeouts, and the load stopped after 528,000 rows. Single runs, in the vertex phase:

| Change | Rows/s |
| --- | --- |
| None | About 300 after the first half million |
| A window that shrinks when a batch takes over 1 s | 52,000 |
| The same with 20,000 rows per batch, and the optimizing compiler on | 38,000: every batch took over 1 s, so the window stayed at 2 |
| A limit of 250 us per row, and threads reused so that few front servers must compile their code | 160,000 to 320,000, and 350,000 to 500,000 for edges |

A batch of 4,000 rows gives each of 240 partitions 17 rows for a prepare, two replication rounds and their syncs.
