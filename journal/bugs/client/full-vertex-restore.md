# A vertex at the 16 MiB limit made a verified backup unrestorable

Found by an independent model that tested backups.

- **Symptom.** The restore failed with `maxVertexBytes` on a vertex that the same release had accepted.
- **Cause.** Its keys were short tokens in the source, but were measured as strings in the empty target.
- **Fix and cost.** A [restored element has no such limit](large-vertex-restore.md).
- **Test.** `TransactionSizeTest.restoresAndDropsAVertexThatAClientCannotCreate`.
