# A stalled restore wrote into a cluster that was in use by then

Found by an independent model that tested the operator's tools.

**Symptom.** A restore was suspended while it waited for its indexes. It continued after a second restore and client writes, and dropped vertices returned.

**Cause.** Only the command tested that the cluster was empty, before that wait.

**Fix.** The transaction that writes the restore marker tests it again.

**Cost.** One scan for a first vertex. A front server of 0.2.0 does not test it.

**Test.** `RestoreStartTest`.
