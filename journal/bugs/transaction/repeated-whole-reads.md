# Alternating writes and `valueMap()` on one vertex exhausted the front server's heap

Found by an independent model that tested transactions.

- **Symptom.** A transaction of 0.7 MB failed with an `OutOfMemoryError`.
- **Cause.** Each read of all properties added a condition with its own copy of all keys written so far.
- **Fix.** The first such condition of a vertex covers every later read of it, so no other is added.
- **Cost.** None.
- **Test.** `TransactionSizeTest.repeatedReadsOfAllPropertiesAddOneCondition`.
