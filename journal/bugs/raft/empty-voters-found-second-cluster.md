# Empty voters and new nodes founded a second cluster

Found by the simulator, with seed 657 and `--lose-majority`.

**Symptom.** All metadata voters started with empty disks while replacement nodes were waiting to join. Together they were as many as a
new cluster needs, so they drew a new id, and the surviving storage node exited.

**Cause.** A node without an id follows a single survivor only after a second, and the first placement could complete before that.

**Fix.** A leader without an id accepts no heartbeat for two seconds after a node of an existing cluster has tried to connect.
Survivors that are down or cut off at that moment cannot be known.

**Cost.** A new cluster starts up to two seconds later if a node of another one connects to it.

**Tests.** `DataLossConsentTest.emptyVotersAndNewNodesFoundNoSecondClusterBesideASurvivor`, which failed before the fix.
