# The command of 0.3.0 fails with a stack trace, and is not refused

**Found by** a model that tested release 0.4.0 (operator-4). **Not fixed.**

**How it showed.** After a split, its `backup create`, `export` and `components` end with a stack trace. Its `schema show` prints an edge index as a vertex index.

**Cause.** It cannot decode the newer responses.

**What was tried.** The plan was to refuse it and to accept the command of 0.4.0. Both releases build the same headers, with the same admin version, so a server cannot tell their requests apart.
Refusing both whenever a response needs a layout of 0.4.0 would break the scheduled backups of every split cluster during this upgrade, which is worse. The code for the older layouts stays, since 0.4.0 reads and writes them too.
The manual and the changelog now say that the command is not supported. No test shows the bug, since that needs the released program.
