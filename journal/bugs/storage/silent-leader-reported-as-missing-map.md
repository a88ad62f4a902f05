# `node decommission` reported a missing cluster map during a brief fault

Found by an independent model that tested the operator's tools.

**Symptom.** The command waited, as it should, but printed "There is no cluster map in the metadata partition".

**Cause.** A metadata leader that did not return its map within a second counted as one that has none.

**Fix.** The outage names that leader as unreachable, and the message says that it did not respond.

**Cost.** None.

**Test.** `OperatorCommandFaultTest.recoveryNamesAMetadataLeaderThatDoesNotReturnTheMap`, which failed before the fix.
