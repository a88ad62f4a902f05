# A replica with a smaller heap than its leader exited on large writes

**Found by** an independent model that reviewed the project's records; another, which ran stress tests, reproduced it.

**How it showed.** A node with 128 MiB beside leaders with 1 GiB exited on writes of 15 MB, and at some restarts.

**Cause.** A leader admitted writes by its own heap alone. Saving copies is no remedy: the entry, its decoded forms, the row and its history need
about 85 MB.

**Fix.** A leader asks the other replicas for their limits, and admits by the lowest. That begins at finalization, and covers a replica from its first
response in the term. A node that is given a small heap after such a write was logged still needs a larger one to pass it.

**Cost.** One call per replica and partition every 10 s. The smallest heap now limits the size of a transaction.

**Tests.** `WriteAdmissionTest.refusesAWriteThatOnlyTheLeaderCouldHold`, which failed before.
