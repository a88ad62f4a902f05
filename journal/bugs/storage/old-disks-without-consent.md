# A majority on old disks lost writes without consent

Known from the project's own journal.

**Symptom.** The cluster found the lost commits, repaired the graph and resumed, although the manual requires `--accept-data-loss` for
a lost majority. The repair changes intact partitions, so a disk that was mounted by mistake could not be taken back.

**Cause.** Consent was tied to elections, and old disks win an ordinary unanimous election.

**Fix.** The recovery waits after it has compared the commit digests, before it changes anything. `cluster status` and `cluster
recover` name the partitions, and `cluster recover` returns only after the comparison. A partition that restarts, for example with its
current disks, makes it start again. A loss that no intact partition witnessed leaves no trace on any disk, and still resumes like a
power failure.

**Cost.** The whole cluster waits for the operator after such a loss. One new message, from feature version 3.

The reproductions of the [interrupted repair](interrupted-repair-followed-damaged-partition.md) and the [large batch](../transaction/repair-batch-too-large.md) expect it to resume
unasked. They have this bug's trigger: every replica of a partition is old, since a current one would win the election. So no rule on the disks serves both. Consent by
timeout would, but the repair removes values and edges from intact partitions, and nobody may be watching.

**Tests.** `RecoveryTraceTest.lostCommitWaitsForConsentAndReturnsWithTheCurrentDisk`, which failed before the fix. The scenario
`old_majority` now requires the refusal too. `lostCommitOfOnePartitionWaitsForConsent` shows the loss without a witness, and is expected to fail.
