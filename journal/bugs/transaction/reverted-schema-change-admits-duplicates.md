# Reverting an interrupted schema change admitted duplicates

Found by an independent model that tested the operator's tools.

**Symptom.** The widening of a unique index was interrupted, and the previous file applied again. Duplicates were accepted meanwhile, and no unique index remained. A backup
during the widening had no unique index either.

**Cause.** A dropping index stayed only for a building one with another label. A backup omitted both.

**Fix.** It also stays for one with the same label, and a backup includes it while it stays.

**Cost.** The reverted index is built again.

**Tests.** `SchemaChangeTest.valuesStayUniqueWhenAnInterruptedChangeIsReverted` and `backupHasAUniqueIndexWhoseReplacementIsBuilding`.
