# After a loss, searches omitted elements and no backup restored

Found by an independent model tester (case 0.4.0-operator-1).

**Symptom.** An operator corrected values and added indexes. A partition then lost the correction. The indexes stayed ready, searches counted 25 of 30 matches, and a restore failed midway.

**Cause.** Only a build checked that the stored values fit the index's type.

**Fix.** A repair scans the postings of the damaged partitions, and drops each ready index that a value does not fit (`MismatchScan`). The log names it, and `schema apply` names the elements. Setting the index back to building
would have needed a mark that survives an interrupted repair; the scan simply runs again.

The tester's lead was that old disks without consent have the same effect. A partition whose log predates a ready index now counts as damaged too, so it is repaired and scanned.
The lead on numbers that are equal after rounding is true, and open: a partition loses the release of `19.99f`, while another keeps the later claim of `19.99m`. Each claim has its holder, so the repair finds nothing.
A look-up finds both. `RecoveryTraceTest.keepsOneOwnerOfNumbersThatAreEqualAfterRounding` is the expected failure. No fix was built: the repair cannot tell such a pair from one that an earlier release stored and that must stay, and it would delete a value.

**Cost.** One more scan of the damaged partitions per repair.

**Test.** `RecoveryTraceTest.dropsOnlyTheIndexThatARestoredValueDoesNotFit`, which catches `recovery-keep-mismatched-index`.
