# `graph verify` of 0.2.0 printed "No differences." for a damaged replica

Found by an independent model that tested upgrades.

**Cause.** The new front server reported the damage in a field that the old command ignores, beside counts of zero.

**Fix.** The new commands send a body. A request without one fails if replicas differ. It costs nothing.

The new command also printed "No differences." and exited with 0 if it had compared no replicas, or had skipped a node. It now exits with 1 against a
front server of 0.2.0, and prints that line only after it has compared every replica.

A skipped node fails the command only with `--require-all-replicas`. In 0.2.0, status 1 meant a difference and a node that was down gave 0, so a
script that runs `graph repair` on failure would start it in every outage. The command must also [succeed beside a broken link](audit-on-broken-link.md).

**Tests.** `GraphOperationsTest`, `GraphCommandTest`.
