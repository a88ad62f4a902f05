# A resumed restore was refused despite `--expiry apply`

Found by a model tester of this release's changes (t-front-8).

- **How it showed:** After an interrupted restore with `--expiry omit`, `--resume --expiry apply` asked for `schema apply --allow-drop`.
- **Cause:** The [check of new expiry rules](new-expiry-rule-needed-no-consent.md) also ran for a restore's schema, and found the elements of the first attempt.
- **Fix:** The restore's operation skips it, since the command has counted the same elements and has its own consent. It costs nothing.
- **Test:** `LoadAndRestoreTargetTest.restoreNeedsAChoiceIfAnExpiryRuleWouldRemoveRestoredElements`.
