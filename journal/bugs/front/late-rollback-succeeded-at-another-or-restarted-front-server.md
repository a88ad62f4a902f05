# A late `rollback()` succeeded at another or a restarted front server

Found by an independent model that followed the leads of other testers.

**Symptom.** A script of a session committed by itself, `g.tx().rollback()` then got status 200, and the write stayed.

**Cause.** Only the memory of one front server recorded that write.

**Fix.** `AutocommitMarker` records it in an expiring claim before the script runs. It is a second claim because 0.2.0 takes
any unknown token in the session's claim for an aborted transaction.

**Cost.** One more read for each such script, each begin and each rollback, and one more commit per session and hour. A front
server of 0.2.0 neither writes nor reads the marker.

**Test.** `TransactionSessionTest.refusesALateRollbackAtAnotherFrontServer`.
