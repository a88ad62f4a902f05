# An abandoned restore kept interrupted drops from continuing

**Found by** an independent model that tested upgrades and expiry.

**How it showed.** A marked vertex stayed for good, and `cluster status` reported nothing.

**Cause.** Drops continued only after a successful round of expiry, which fails while a restore is unfinished.

**Fix.** Drops continue after every round. `cluster status` says when an unfinished restore pauses expiry.

**Cost.** One read per `cluster status` in a cluster with expiry rules.

**Tests.** `VertexRemovalTest.unfinishedRestorePausesExpiryButNoDrop`, which failed before.
