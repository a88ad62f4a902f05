# A failed widening lost uniqueness if the file kept a plain index on the old label

Found by an independent model that tested the operator's tools.

**Symptom.** `[*.email unique, account.email plain]` was to replace a unique `account.email`. The first failed on a duplicate, and only the plain index remained.

**Cause.** A failed build restored its predecessor only if no other index had that label and property.

**Fix.** It restores it in place of a non-unique successor, ready or building.

A second independent model found the same condition in `backup create`: a backup during such a widening had only the plain index. It now has the unique one.

**Cost.** The plain index is built again by the next `schema apply`.

**Test.** `SchemaChangeTest.failedWideningKeepsUniquenessInPlaceOfAPlainIndex` and `backupHasAUniqueIndexInPlaceOfItsPlainSuccessorDuringAWidening`.
