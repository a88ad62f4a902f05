# Edges between long ids exhausted the front server's heap

Found by an independent model that tested the storage engine.

- **Symptom.** 99,000 edges between two ids of 1,000 bytes caused an `OutOfMemoryError`.
- **Cause.** The write counted as 0.5 MB, but its commit encodes both ids in both halves: 400 MB.
- **Fix.** Encoding proceeds in chunks, and stops at a third of the request memory or 40 MiB, whichever is more. Ids count toward the
  transaction's memory, and the claims of one vertex share one copy of its id.
- **Rejected.** Counting ids toward the 16 MiB, which would refuse ordinary batches with UUIDs.
- **Cost.** None below the limit.
- **Test.** `TransactionSizeTest.refusesEdgesWhoseIdsExceedTheCommitLimit`.
