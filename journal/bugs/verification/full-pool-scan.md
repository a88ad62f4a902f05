# A burst of small reads that filled a lane's memory pool blocked it for 30 s

Found by an independent model that tested overload.

**Symptom.** Another client's read took 30 s, and `/health` was 503.

**Cause.** Each reservation in a full pool scanned about 13,000 accounts for the largest.

**Fix.** The pool keeps its evictable accounts in a sorted set.

**Cost.** A change of an account above 32 KiB, or less in a small pool, costs a logarithmic update; not measured.

**Test.** `MemoryPoolTest.refusesAndEvictsWithoutScanningTheAccounts`.
