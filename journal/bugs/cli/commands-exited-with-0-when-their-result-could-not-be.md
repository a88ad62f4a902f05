# Commands exited with 0 when their result could not be written

Found by an independent model that tested the use of libraries.

**Symptom.** `schema show`, `query` and `cluster status` succeeded with standard output on a full device.

**Cause.** `PrintWriter` suppresses write errors, and only `components` asked for them.

**Fix.** `Main` checks the writer after every command, and exits with 1 and a message that the command has run.

**Cost.** A command whose reader closes the pipe early can exit with 1.

**Test.** `MainTest.failsIfTheResultCannotBeWritten`.
