# Dropped unique values stayed in the cursor of a rebuild and in the list of duplicates

**Found by** an independent model that tested upgrades and expiry.

**How it showed.** After the upgrade from 0.1.0, the last value of a rebuilt index, its vertex id and each kept duplicate were in table files long
past the erasure bound.

**Cause.** Both are stored as claims that nothing removed.

**Fix.** Front servers periodically remove the cursor of each ready unique index, and the entries whose value no longer has several owners. A removal
only at the end of a rebuild would have missed the clusters that 0.2.0 has upgraded.

**Cost.** Two reads per unique index, and two per kept duplicate, about every 20 s in a cluster.

**Tests.** `IndexUpgradeTest.removesCopiesOfValuesOnceTheyAreNotNeeded`, which failed before.
