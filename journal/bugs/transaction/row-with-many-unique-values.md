# One loaded row with very many unique values exhausted a front server's heap

**Found by** an independent model that tested the exemption of single rows from the write limits, which had caused it. No release has it.

**How it showed.** A row with 1.5 million unique values caused an OutOfMemoryError at each resend on a heap of 650 MiB, and other writes timed out.

**Cause.** A single row may have any number of claims, and its commit allocates them before it checks `maxCommitBytes`.

**Fix.** A load or restore counts a vertex's new unique values first. It refuses more than 500,000, the limit of any write, unless the server has 320 bytes of
request memory for each. A fixed limit would keep a stored vertex from being restored. The reproduction is now refused in 1.5 s, and no other write fails.

On the same cluster, a row with 490,000 values loads in 5.9 s. One with 630,000 passed this check, but storage refused it as `RETRYABLE` until the load
failed after 120 s: each partition's share fitted a node, but the shares of one node did not fit together. `DemandLedger` now sums a transaction's shares over
the node's loops, and the leader refuses it as too large. A loaded row is also subject to `maxPostingBytes` again; only a restore is exempt.

**Cost.** Restoring such a vertex needs about 1 GiB of front heap per million values.

**Tests.** `LoadAndRestoreTargetTest.refusesARowWithMoreUniqueValuesThanTheHeapCanClaim`. Before, its load had not returned after 40 s.
`WriteAdmissionTest.refusesAsTooLargeAWriteWhoseSharesFitOnlySeparatelyOnTheirNode` and `TransactionSizeTest` have the other two cases.
