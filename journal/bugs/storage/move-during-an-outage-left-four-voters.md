# A replica that moved during an outage left four voters, so one reboot stopped the cluster

**Found by** an independent model that tested splits (case `0.4.0-splits-4`).

**How it showed.** One zone was down, and a node of another was decommissioned. The command never returned, and after one reboot no partition had a leader.

**Cause.** `GroupReconciler` removed a working voter only when all that stay were caught up, the absent one included. Only three voters can deactivate an absent one.

**Fix.** It removes the voter once the responsive ones that stay are caught up, and the caught-up ones are a majority of the new configuration.
Promoting no learner during an outage would also have kept three voters, but the decommission would then wait for the zone.

**Cost.** The move gives up the third current copy, so the partition has two until the absent node returns, as it had before the move.
A reboot between the promotion and the removal, about a second apart, still needs the absent voter.

**Test.** `GroupReconcilerTest`.
