# A YAML alias in a schema file was read as its name

**Found by** an independent model that tested library settings.

**How it showed.** `label: *account_label` put a unique index on the label `account_label`, so two accounts got one email.

**Cause.** Jackson's default YAML parser returns an alias as a string.

**Fix.** `SchemaFile`, the only reader of YAML, uses Jackson's `YAMLAnchorReplayingFactory`. It resolves aliases and merge keys, and refuses an unknown alias.
Its merges were wrong, so [SnakeYAML replaced it](../verification/anchor-on-yaml-merge-captured-later-keys.md).

**Cost.** Such a file now means another schema, so applying it again needs `--allow-drop` for the misnamed entries.

**Tests.** `SchemaFileTest.resolvesAliases` and a row of `namesMistake`, which both failed before.
