# A backup could omit an index that had just become ready

**Found by** an independent model that tested upgrades, from the code.

**How it showed.** It was not seen on real processes. The test gives an index a ready timestamp after that of the backup, which then had no index.

**Cause.** A backup keeps the indexes that are ready at its timestamp, but its schema may be newer and lack their predecessors.

**Fix.** It takes a new timestamp in that case.

**Cost.** None.

**Tests.** `SchemaChangeTest.backupIncludesAnIndexThatBecameReadyAfterItsFirstTimestamp`, which failed before.
