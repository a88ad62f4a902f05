# A release runs beside the previous one only

## Problem

Release 0.3.0 could run beside 0.2.0, and 15 checks in 14 files chose between their behaviors. Each new feature would have had to work under
three feature versions, of which no test ran the oldest with its real code.

## Design

Wire version 4 is the minimum, and nodes serve only from feature version 3 on. Every reader of stored data and every rule for old log
entries stays. Two places enforce the minimum, and replace the other checks:

- A metadata leader raises an older map before it grants a timestamp, as it did for 0.1.0.
- A node that gets a confirmed map of an older version exits, and names the remedy. Only a leader of 0.3.0 grants such a map.

| Question | Choice | Why |
| --- | --- | --- |
| To which version does the leader raise a map of 0.2.0? | 3, not 4 | The other nodes may be those of an unfinalized 0.3.0, which would all exit under 4 |
| May a new node serve in an unfinalized 0.3.0? | No | Nodes of 0.2.0 may still hold replicas there, which is what the deleted checks were for |
| Should it wait instead of exiting? | No | It would look like a slow start, and the operator might go on to the next node |
| May a command of 0.2.0 audit the graph? | No | It sends no body and would read damaged replicas as clean, so the body is now required |

## Idempotency keys

Release 0.3.0 also stored the digest that 0.2.0 computed for a write with a sort or with an element as an id. That code is deleted, since 0.3.0 stores its
own digest beside it. A key of 0.2.0 lasts a day: within it, the resend of such a write as bytecode is refused, and never applied twice.
`QueryDigestTest` pins 17 digests that the released 0.3.0 computed.

## Evidence

`bin/fault-run --upgrade-from` now rolls from a build of 0.3.0. Before, `RollingUpgradeTest` and the simulator had today's code on both sides.

| Check, against the released 0.3.0 | Result |
| --- | --- |
| `fault-run --upgrade-from` with 2 front, 3 storage and 2 index nodes, no warm-up, 200 requests/s, on a busy host | Passes: 21 restarts, the finalization, then 8 random faults. 67,091 successful requests, and both backups restore |
| An earlier run of the same | Was stopped after the finalization. Its restore failed on a bug in `schema apply` of that build, since fixed |
| The data of 0.2.0 under unfinalized 0.3.0; one storage node and one front server upgraded in turn | Each exits with the remedy, and serves again with 0.3.0. After a full stop the new release opens it under version 3, and `graph verify` passes |
| `stored-data/0.3.0-interrupted` | Opens whole. The storage nodes start 10 recoveries of prepared transactions |
