# `user add` restored a user that was removed meanwhile

Found by an independent model that tested the clients.

**Symptom.** A user who was removed while another command waited for a password could log in again. Parallel additions lost
users.

**Cause.** The command read the file before the password, and rewrote it without a lock.

**Fix.** It hashes the password first, and `UserFile.update` reads and writes under a file lock.

**Cost.** A lock file beside the user file.

**Test.** `UserCommandTest.keepsARemovalThatRanWhileAnotherCommandReadAPassword`.
