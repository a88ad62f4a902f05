# A refused restore named the remedy of `schema apply`

Found by an independent model that tested the operator's tools.

**Symptom.** `backup restore` into a cluster with an entry that the backup would drop advised running `schema apply`, editing the file or using `--keep-existing`.
A restore has no such file or option.

**Cause.** Both commands get one refusal from the front server.

**Fix.** It advises repeating the command with `--allow-drop`, and names `schema apply` for the other remedies.

**Test.** `DropGuardTest.refusalAppliesToEveryCommandThatReplacesTheSchema`.

The same tester found that `backup create` of release 0.2.0 still saves a part of a vertex that is being dropped, because the filter is in the command. The
manual's upgrade steps now say to replace the command everywhere. The servers still accept the old one, so that scheduled backups do not stop at an upgrade.
