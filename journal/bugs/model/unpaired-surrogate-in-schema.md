# An unpaired surrogate in a schema file created an index on `?`

Found by an independent model that tested the operator's tools.

**Cause.** Queries check their strings, but the schema did not, and UTF-8 encoding replaced the surrogate.

**Fix.** `SchemaSpec` refuses such a label or property in an index, an edge order or an expiry rule, in the command and on the server. Stored
names were decoded from UTF-8, so they pass.

**Cost.** None.

**Test.** A case of `SchemaFileTest.namesMistake`, which failed before the fix.
