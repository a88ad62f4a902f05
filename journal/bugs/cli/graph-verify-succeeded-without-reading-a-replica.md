# `graph verify` exited with 0 although it could not read a replica

**Cause.** The safe behavior was the option `--require-all-replicas`, [so that scripts of 0.2.0 kept their exit status](../storage/old-command-misses-damaged-replica.md).
An operator who deletes an old data directory after a successful check may delete the last intact replica.

**Fix.** That option is the default, and `--no-require-all-replicas` turns it off.

**Cost.** A script that runs `graph repair` after a failure also starts it during an outage. The repair needs every replica, so it then changes nothing.

**Test.** `GraphCommandTest.verifyFailsForASkippedNodeUnlessTheUserAcceptsIt` failed before.
