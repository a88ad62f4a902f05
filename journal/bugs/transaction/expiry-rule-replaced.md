# A schema file replaced an expiry rule without consent

**Found by** an independent model that followed the manual as a new user.

**How it showed.** Retention was raised from 90 to 365 days. Repeating `cluster start --schema` with the original file restored 90 days without
a message, and expiry deleted the older payments. `schema apply` likewise moved a rule to another property.

**Cause.** `DropGuard` took any rule on the same label for the existing one, and `cluster start` discarded the change that it made.

**Fix.** Shortening or moving a rule needs `--allow-drop`. A repeated start could also add a rule again that the operator had dropped, with the same
loss. `cluster start --schema` therefore sets rules only in a cluster that never had a schema, and names those that it skips and the entries that it adds.

**Cost.** A script that shortens a rule needs the option.

**Tests.** `DropGuardTest.shorteningOrMovingExpiryRuleNeedsConsent`, which failed before, and `ExpiryTest.restartWithOutdatedFileKeepsExpiryRules`.
