# `graph verify` of 0.2.0 printed "No differences." for a damaged replica

Found by an independent model that tested upgrades.

**Cause.** The new front server reported the damage in a field that the old command ignores, beside counts of zero.

**Fix.** The new commands send a body. A request without one fails if replicas differ. It costs nothing.

**Not changed.** If a node is down or the front server has release 0.2.0, the command names what it did not compare and exits with 0, as the manual says.

**Test.** `GraphOperationsTest`.
