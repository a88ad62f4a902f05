# A session is bound to the connection that ended its last transaction

## Problem

A request that arrived late on another connection acted on the session's next transaction. A rollback emptied it, and its `commit()` then succeeded. A resent
commit stored half of it. A write joined it. The protocol has no sequence numbers, so only one connection orders requests.

## Options

| Option | Result |
| --- | --- |
| Guess which request is a retry: [`RollbackFence`, `RefusalBarrier`](../bugs/front/delayed-script-committed-by-itself-after-its-transaction-was-rolled.md) and [`RecentRollbacks`](../bugs/front/dotnet-write-overtaken-by-rollback.md) | Release 0.3.0. Covered no rollback, no third connection and no bytecode that the network delayed |
| One connection for the whole session | The .NET driver spreads even one transaction over its pool |
| Bind at the first commit or rollback; only `rollback()` moves the binding | **Chosen.** Before the first end there is no earlier transaction. A late rollback moves the binding, so the real client's next request fails |
| Let `begin()` move the binding too | A late `begin(); write; commit()` would be stored after its rollback |
| Release the binding at `close` | A late request would join the next use of that session id |

The Java, Python and JavaScript drivers use one connection per session, and every driver has a new session for each `g.tx()`.

## Where the binding is stored

It must hold on every front server, so it is a claim. Inside the session's token it would cost nothing, but a front server of 0.3.0 takes any token for an unfinished
transaction, and would report a stored commit as retryable. So it is a second claim, which is read in the same batch and written in the same commit. It has the key of
the former fence, whose upper half was the rollback's connection too, so both releases honor each other's rollbacks during an upgrade. A commit through 0.3.0 binds nothing.

## Cost

A commit of `g.tx()` can have one more participant, and leaves one claim for two days. A client with a pool that reuses its session, as with one `g.Tx()` of .NET for several
transactions, fails as `RETRYABLE:`. A client that reconnects must roll back first.

## Test

`SessionBindingTest`; 15 of its 36 cases failed before.
