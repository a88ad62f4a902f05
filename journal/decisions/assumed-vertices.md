# Writes that do not read their vertices

## Problem

A payment took 4.2 round trips: a timestamp, a read of its two vertices, the prepare and the replication. The read told it only that the vertices
exist. At full size a round trip costs about 50 ms ([time-at-full-size](../measurements/time-at-full-size.md)), and the limit for a write is 100 ms.

## Options

| Option | Result |
| --- | --- |
| **The prepare checks that the vertex exists** | Chosen. A vertex that exists at the prepare, and was neither created nor dropped since the snapshot, exists in the snapshot, so the outcome is that of a validated read |
| Run the write at the lane's last timestamp, and fetch the new one beside its reads | Wrong by itself: returned vertices, snapshot isolation and writes without an effect are not validated. The [stable timestamp](stable-timestamps.md#provisional-snapshots) later made it right |
| No timestamp at all for a write without reads | Wrong. A write could then commit below one that was acknowledged before it began, and a concurrent read would see only the later one |
| The front cache answers the read | It saves the key read, and not the round trip: a write's fresh timestamp is not closed yet |
| Also assume that `mergeE` finds nothing | Not built. How often it matches depends on the application, and a wrong guess costs a replication round |

A wrong assumption costs a replicated abort and a second attempt. Two rules bound that. A plan that supplies the id of a new vertex assumes nothing, since it is
usually `fold().coalesce()`. A token bucket per lane stops assuming while more than an eighth of the writes fail for it.

Any final error of an attempt with an unverified assumption also repeats the request. `V(absent).V(1).property(unique, taken)` must return nothing, and not a violation.

That rule missed the errors that end the request itself. `V(absent).V().both().both().path().fold().addV()` exceeded its memory, and an endless `repeat()` its timeout, on every try,
where 0.3.0 returned nothing at once. An independent test found it. After 512 work units, the executor now waits until the assumed vertices are read and a provisional snapshot is confirmed.
Verifying at the first read would have added two key reads to every `mergeE`.

## Gain

`bin/simulate --costs`, before and after this change alone. The counts repeat exactly.

| Operation | Round trips | Messages | Key reads | Bytes allocated on the front server |
| --- | --- | --- | --- | --- |
| `add_payment` | 4.20 to 3.00 | 13.0 to 10.2 | 2 to 0 | 25,020 to 20,861 |
| `flag_card` | 4.32 to 3.00 | 8.2 to 6.4 | 1 to 0 | 18,504 to 16,033 |
| `link_device` | 5.28 to 4.34 | 14.0 to 12.1 | 3 to 1 | 28,624 to 24,636 |
| `merge_account` | Unchanged: it starts with a search, beside which the read is free | | | |

On real processes, a write made 0.50 read round trips instead of 1.42, and 0.5 key reads instead of 2.2. The prepare now looks up the row of an edge's other end, which took 1.4 to 1.9 us per write.

A write that returns its vertex or edge still reads, for the label. Only those that end in `iterate()`, `count()` or `id()` gain.

## Wrong guesses

- I first tested on each request whether its plan supplies an id. That walk took 1 us per write, so the compiler now does it.
- Random seeds did not catch the deliberate bug that skips the verifying read of a write without mutations: in 300 seeds, no workload drew a result that depends on it. `AssumedVertexTest` does.
