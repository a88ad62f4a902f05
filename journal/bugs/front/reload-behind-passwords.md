# A removed user kept writing while wrong passwords were queued

Found by an independent model that tested the clients.

**Symptom.** After 60 wrong logins, a removal took 15 s instead of 2.

**Cause.** The reload ran on the hashing thread. It also compared only the modification time.

**Fix.** It has its own thread and compares the content. An HTTP request checks its login again when it starts.

**Cost.** The file is read every 2 s.

**Test.** `AuthenticatorTest.reloadsAFileWithAFixedTimeWhileTheHashingThreadIsBusy`.
