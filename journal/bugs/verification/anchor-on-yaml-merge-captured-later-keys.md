# An anchor on a YAML merge captured later keys

**Found by** an independent model that tested [the fix for aliases](../client/yaml-alias-in-schema-file-was-read-as-its-name.md), which had caused it. No release has it.

**How it showed.** After `<<: &defaults {type: string}` and `label: account` in one entry, `<<: *defaults` gave another index that label.
Overriding a merged key and the name `"<<"` were refused.

**Cause.** Jackson's `YAMLAnchorReplayingFactory` does not implement YAML's merge rules.

**Fix.** SnakeYAML's safe constructor reads the file. Names that look like dates stay text. Aliases are never expanded, so a cycle gets an ordinary message.

**Cost.** Syntax errors have other wording. A file has at most 10,000 aliases of collections.

**Tests.** `SchemaFileTest.mergesOnlyTheAnchoredMappingAndPrefersExplicitKeys`, `acceptsAMergeInEveryIndex` and a row of `readsWhatShowPrints`, which failed before.
