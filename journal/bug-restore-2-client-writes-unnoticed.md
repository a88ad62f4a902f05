# An uninterrupted restore reported success although a client had dropped and added vertices

Found by an independent model that tested the operator's tools.

**Symptom.** "Restored 60,000 vertices" and exit status 0, while the cluster had 59,999 of them and 2 others.

**Cause.** Only a resumed restore, or one with unchecked vertices, counted the cluster's elements.

**Fix.** Every restore counts them. A changed property, or as many additions as drops, still goes unnoticed, as the manual says.

**Cost.** One scan of the ids after each restore.

**Test.** `LoadAndRestoreTargetTest.uninterruptedRestoreFailsIfAClientHasAddedAVertex`.
