# An uninterrupted restore reported success although a client had dropped and added vertices

Found by an independent model that tested the operator's tools.

**Symptom.** "Restored 60,000 vertices" and exit status 0, while the cluster had 59,999 of them and 2 others.

**Cause.** Only a resumed restore, or one with unchecked vertices, counted the cluster's elements.

**Fix.** Every restore counts them. That missed a changed property, and as many additions as drops. So it also compares the sum of the hashes of all elements with
the backup's. If the sums differ, it runs again as a resumed restore, which names a changed element. It does not fail on the sums alone, since an equal value may
have another encoding. As with `--resume`, that pass adds a dropped element again, and the restore then fails for its count.

**Cost.** One scan of the whole graph and one more pass over the backup's files after each restore.

**Test.** `LoadAndRestoreTargetTest.uninterruptedRestoreFailsIfAClientHasAddedAVertex`, `uninterruptedRestoreFailsIfAClientHasWrittenWithoutChangingTheCounts` and
`undisturbedRestoreHasTheDigestsOfItsBackup`.
