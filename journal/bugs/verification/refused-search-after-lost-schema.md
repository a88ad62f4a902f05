# The simulator reported a search that was rightly refused

**Symptom.** `--lose-majority --seed 900774` failed with "a valid request was refused", for a CIDR search that lacked its index.

**Cause.** The seed destroyed every copy of the schema, and the checker assumed that the `ip` and `text` indexes always exist.

**Fix.** A term search records whether its snapshot's schema has the index. A missing one explains the refusal only if the recovery has left
no schema at all, and that in turn only if as many disks were destroyed as a partition has replicas. Any other loss of the schema is now a violation of its own.

**Test.** `BaselineTest`. Later changes gave the seed another execution, so the fix was applied to the last commit on which it failed, where it then passed.
