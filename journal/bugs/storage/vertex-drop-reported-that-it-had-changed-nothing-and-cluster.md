# `vertex drop` reported that it had changed nothing, and the cluster then dropped the vertex

Found by an independent model that tested upgrades and expiry.

- **Symptom.** For a numeric id, the second step failed with "was dropped and created again". The vertex stayed marked and was dropped 15 s later.
- **Cause.** The mark commits in two partitions, and so is acknowledged before it is applied. The next step tested only applied marks.
- **Fix.** A renewal treats a pending first mark as a lock, and waits for it.
- **Cost.** At most one replication round, once per drop.
- **Test.** `IsolationTest.renewalWaitsForAnAcknowledgedMarkThatIsNotAppliedYet`.
