# The simulator and its history checker

## Problem

The protocols had been checked only in small models, which left out edges, schema changes, paging, unsynced writes and
replica moves. We needed to run the real classes through far more faults than real processes allow, and to decide for
each run, quickly and without false alarms, whether it was strictly serializable.

## How to check a history

| Option | Verdict |
| --- | --- |
| Invariants only, such as a constant total | Cheap, and one storage test does it. It says nothing about searches, limits or order. |
| Infer dependencies from list-append values, as Elle does | Not built. It needs writes that read the old value, so it cannot cover blind writes, which are the reason that versions exist. |
| Search all serial orders | Not built: exponential in the requests that overlap, and a burst has up to 10 of them, more with retries. |
| Replay in the database's own timestamp order | Chosen. Linear, and exact for any query that a map can answer. |

Taking the order from the system under test is sound: any order that explains every result and respects real time proves
strict serializability, wherever it came from. A wrong timestamp can cause only a failure.

The difficulty is the request whose client never got an answer.

1. *Did it commit?* Treating each as optional doubles the states per request. Instead every writing attempt also creates
   a receipt vertex, in a partition that it writes anyway, so that it adds no participant. One scan at the end tells which
   attempts committed, independently of the protocol's messages.
2. *At which version?* We read it from the commit messages, and searched the position of the few commits whose answer
   was never sent. We guessed at most 3 of those per run. Two of about 12,000 seeds had 14 and 16: a leader stalled, and
   then the front servers died too. The search passed its limit of 20,000 states. We first blamed the
   batches of contended writes and placed each as one unit, which changed nothing. The simulator now also reads the outcome
   from the replicas every 50 ms. The search remains for outcomes that are collected sooner.

A front server may run several contended requests in one transaction. The first checker did not know that a request in
such a batch may follow one whose id is found taken only at validation, and reported false violations.

## Where to strike

Uniformly random times mostly hit idle moments, since a commit takes about 3 ms of a run of several seconds. So a fault
waits for the next message of a randomly chosen RPC method and strikes its sender or receiver. Each seed enables only a
subset of the faults and workloads. We did not measure either choice by itself.

The deliberate bugs measure the result. The lowest failing seed of each, when the patches were written:

| Seed | Bugs |
| --- | --- |
| 1 to 8 | 14 of the 18 |
| 53 | Reads outside the timestamp lease |
| 59 | A new leader ignores its predecessor's lease |
| 132 | Timestamps without confirmation |
| 533 | Outcomes collected while a participant is still prepared |

The last was missed in 600 seeds while the outcome window was drawn from 1 to 3 s, and was caught after we lowered that to
0.1 to 2 s. A rule that matters only after a long partition is tested only if the simulator can shorten "long". After later
changes had shifted every seed, it was missed again in 2,500, so that catch had been luck. A fault that drops only the
decisions sent to one node now catches it at seed 153.

## What it found

| Frequency | Bug | Fix |
| --- | --- | --- |
| About 1 seed in 30 | `addV` of a taken id, then `drop`, in one transaction succeeded and left the stored vertex: the two writes cancelled before anything checked the id | The commit checks cancelled ids, of edges too |
| 1 in 2,500 | **Wrong answer.** A write was prepared, its index was dropped, and it committed without an intent record. A replica that had not heard of the drop then served an older snapshot without that vertex | A pull reports the partition's schema version, and the replica is not fresh until it has that schema |
| 9 in 2,500 | After a rebuild, replicas refuse older snapshots for good, yet the front server retried the same snapshot for 1.5 s and failed | It retries at a new snapshot |
| 1 in 1,500 | **Deadlock.** A metadata voter that had been added later lost its disk while the others restarted. It opened its replica only on seeing a map, a map needs a leader, and the unanimous election needed its vote | A node without a map opens a replica when it is asked for a timestamp |
| 1 in about 12,000 | A finished rebuild waited up to 1 s for the next idle poll, while searches failed | It pulls at once |
| 1 in about 5,000 | **Deadlock.** With five replicas, one node was draining when another died. The moves in progress could not finish with a dead target, and they filled the limit of two moves per node, so its repair never started | Such moves do not count toward the limit |

All but the first involve a schema change, a rebuild or a replica move.

Mistakes in the simulator itself: its operator used only ready front servers, so it could not declare a node lost while
the metadata partition waited for that node; it decommissioned a node that had never registered; and it expected a blind
write to a missing vertex to fail even when the same transaction then created or dropped that vertex, which no traversal
can do. Combined operations now test their targets first. It also required unique values under the schema of a commit that
was prepared before the unique index was dropped, although an earlier commit in the serial order had already, and rightly,
added a duplicate under the newer schema.

## Cost

A seed has about 365 requests, 7.5 faults and 42,000 events. One JVM ran 2,500 seeds in 102 s on 6 threads of a busy
32-core AMD EPYC virtual machine. In a profile of a 1,500-seed run, the JIT compiler took 24% of the CPU, the history
check 11%, and building Levenshtein automata 8%; the rest was flat, so we did not optimize. The simulated store is a
persistent treap, which makes a snapshot, a disk image and each possible crash state a pointer.
