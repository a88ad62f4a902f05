# A restore applied a schema of another time, or a rule that deleted the restored data

**Found by** three model testers (`0.4.0-feed-2`, `0.4.0-feed-8`, `0.4.0-user-2`, `0.4.0-user-5`, `0.4.0-user-7`).

**How it showed.** A removed expiry rule returned and deleted 100 restored accounts. An index that had been dropped and added again failed the restore midway, or stood over two owners of a unique value. The documented undo of a wrong rule restored that rule too.

**Cause.** The archive had only the schemas that a follower saw. `SchemaChoice` took the last transaction's version for that of the time, and equal contents for an unchanged schema. Nothing compared the rules with the data.

**Fix.** The [commit history](../../decisions/commit-history.md) has each change at its timestamp, and segments store it. An uncertain schema has no expiry rule and only indexes that the merged data satisfies, with a notice that names the omitted entries.
A rule that would remove a restored element needs `--expiry apply` or `--expiry omit`. All of that precedes the first write.

**Cost.** A scheduled restore of a backup with expired elements needs the option. See the decision for the rest.

**Tests.** `RestoreToTimeTest`, with and without a history; `StoredArchiveTest`, on an archive that 0.4.0 wrote; `LoadAndRestoreTargetTest.restoreNeedsAChoiceIfAnExpiryRuleWouldRemoveRestoredElements`.
`SchemaChoiceTest` was rewritten, because its first case asserted the wrong inference.
