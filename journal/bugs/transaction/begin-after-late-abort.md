# A repeated `begin()` after a late abort committed a part of a transaction

- **Found by:** a model that followed a lead from reading the sessions' code, and reproduced it on a cluster.
- **How it showed:** A request of a rolled-back transaction failed late at another front server, and marked the session's next transaction as aborted. That one's second script
  repeated `g.tx().begin()`, which silently replaced the transaction. An abort that is stored after an outage takes the same path.
- **Cause:** A `begin()` took an aborted claim as proof that the client had seen an error of this transaction.
- **Fix:** A front server that still holds the transaction fails the `begin()`.
- **Cost:** A client that starts over without a rollback, after an error from another front server, gets one more `RETRYABLE`.
- **Not changed:** The late abort still ends the next transaction, as `RETRYABLE`: its front server cannot tell which transaction the failed request belonged to. If that transaction also loses its
  connection, or its `begin()` reaches yet another front server, the replacement is still silent. That was read from the code, and not run.
- **Test:** `TransactionSessionTest.reportsALateAbortByAnotherFrontServerBeforeABeginReplacesTheNextTransaction`.
