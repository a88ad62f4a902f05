# A front server exited if it could not use its data directory

**Found by** an independent model that tested the fixes of the operator's tools.

**How it showed.** A front server exited if another had the same `--data-directory`, or its disk was full. Release 0.2.0 ignored the option, so such a
deployment stopped at the upgrade.

**Cause.** Since it stores the names of decommissioned nodes, a front server opened the directory as a stateful node does. By the same lock, one that started
first kept out a storage node with that directory.

**Fix.** It uses and locks only the subdirectory `front/`. If that is locked, unreadable, damaged or full, it logs a warning and serves. A failed write is
repeated with the next cluster map.

**Cost.** A front server that logs this warning forgets decommissioned nodes at a restart, like one without the option.

**Tests.** `ProcessRuntimeTest.frontServersShareADataDirectoryWithAStatefulNode`, `diskErrorTakesOnlyAStatefulNodeOutOfService` and `FrontDirectoryTest`.
