# After one bytecode read, the scripts of a session were never committed

Found by an independent model that tested the stock drivers.

**Symptom.** 20 acknowledged scripts were lost at the close. In the other order, a late `rollback()` succeeded and all 20
stayed.

**Cause.** The read opened a transaction, which later scripts joined, and which cleared the record of earlier commits.

**Fix.** Such a script is refused, and only a begin, a commit or a rollback clears the record. Letting the script commit by
itself was not chosen: a client that meant the read to guard it would silently lose that check.

**Cost.** A program that mixes a bytecode read with writing scripts must call `g.tx().begin()`.

**Test.** `TransactionSessionTest.neitherDefersNorForgetsAScriptsWriteAfterABytecodeRead`.
