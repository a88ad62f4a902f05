# A second begin replaced a transaction without an error

**Symptom.** Two scripts of one transaction each started with `g.tx().begin()`, and the driver reconnected to another front server between them. Only the second was stored.

**Cause.** A `begin()` took an aborted claim as proof that the client had seen an error. A delayed request, whose error nobody reads, aborts the claim too.

**Fix.** Only `rollback()` clears a failed transaction.

**Test.** `SessionBindingTest.replacesNoFailedTransactionAtABegin`.
