# Bytecode writes of a session with `manageTransaction` were never committed

Found by an independent model that tested the stock drivers.

**Symptom.** 20 writes through `cluster.connect(sessionId, true)` were acknowledged, and none was stored.

**Cause.** The argument was accepted and never read, so the bytecode opened a transaction that the close discarded.

**Fix.** With that argument, bytecode commits by itself, as a script does.

**Cost.** None.

**Test.** `TransactionSessionTest.commitsEachBytecodeWriteOfAManagedSession`.
