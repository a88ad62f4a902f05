# `index repair` erased a replica that could not rebuild, and then hung

Found by an independent model that tested operator commands.

**Symptom.** A replica that was cut off from storage lost its postings, and the command never ended. It also erased a replica whose
peer was down.

**Cause.** The repair rebuilt every different replica without a check, and polled without a timeout.

**Fix.** The index node scans one vertex of each partition before it discards anything. The front server first sends a search at a new
snapshot to the other replicas, and leaves the last serving one alone. It stops waiting after 60 s without a posting, and starts no rebuild once its
client has disconnected. The report names each cause.

**Cost.** A different replica keeps serving until its peer is back or decommissioned. An index node of 0.2.0 still discards without its check.

**Tests.** `IndexRepairTest`.

The same report named a unique index that stays `dropping` after an interrupted `schema apply`. Running that again finishes it, and `cluster status` now says so
(`SchemaChangeTest.enforcesDroppedUniqueIndexUntilEarlierTransactionsAreResolved`).
