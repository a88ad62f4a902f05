# A resumed restore kept the expiry rule of another time

**Found by** a model tester.

**How it showed.** A restore to a time with an expiry rule was killed, and resumed with a time that had the same elements and no rule. It exited with 0, and the rule deleted all 60,000 vertices.

**Cause.** The digest of a restore covers only its elements, and a resumed restore kept the cluster's schema entries.

**Fix.** It applies its schema exactly as a first attempt does. A digest of the schema would instead have refused the printed cursor and a changed `--expiry`.

**Cost.** An entry that somebody has added during the restore needs `--allow-drop`.

**Test.** `LoadAndRestoreTargetTest.resumeKeepsNoExpiryRuleThatTheRestoredSchemaLacks`.
