# A batch of contended writes validates all reads

## Problem

A later request of a batch [read a state that no snapshot had](../bugs/transaction/batch-member-reads-mixed-snapshot.md) if some of its reads were not validated. Call those weak reads: all reads under snapshot isolation, and the properties of a returned vertex.
An increment that does not end in `iterate()` returns its vertex, so weak reads are the common case.

## Options

| Option | Result |
| --- | --- |
| A request with weak reads is only ever the first of a batch | Right, but a counter that returns its vertex would commit one request per three round trips, where a batch takes 256. Not built |
| Validate the weak reads of the later requests only | The first request would keep snapshot isolation in a transaction with others' writes, so the rules for upserts would need each request's own writes. Not built |
| Read returned vertices after the commit, at its timestamp | Results are encoded before the commit, so that an encoding error applies nothing. It does not help snapshot isolation. Not built |
| **A batch of several requests validates everything, and falls back to single requests while that conflicts** | Chosen |

## Design

Safety needs only the first half: `ReadSet.validateAllReads`. The rest keeps the added conflicts from starving anyone, and uses what the request's previous attempt did.

- Requests with weak reads form a group, so they abort no batch of the others, which get every other turn.
- After k conflicts in a row of such batches, the next 2^(k-1) - 1 of these requests, at most 31, run alone with their own isolation. One conflict thus costs one retry, as any other does.
- A request that searches under snapshot isolation runs alone, as every other searching request does. In a shared batch its search would involve every partition.

- For a second after a conflict at a locked vertex, its leader [gives blind writes a turn](../bugs/transaction/weak-reads-refused-beside-blind-writes.md) between the holders of the advisory lock. I first took the single requests for enough; a tester measured up to 57% refused.

## Cost

Nothing for requests without weak reads, or while nobody else writes what they read. Otherwise a blind write of the contended vertex waits for one batch, at most 100 ms.
If blind writes keep changing a weakly read key of *another* vertex, those requests commit about one per three round trips, and the excess is refused as `RETRYABLE:`. The fraud check has no read-modify-write.
