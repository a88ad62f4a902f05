# Background sweeps copied 256 values of any size (engine-1 = leads-10)

**Found by** independent models that tested the storage engine and followed other testers' leads.

**How it showed.** An edge order over 300 edges of 1 MB made all storage nodes exit with OutOfMemoryError, and again after each restart. Dropping an
index did the same beside 1,100 large idempotent results.

**Cause.** A step of `BackgroundSweep` was bounded only by its number of keys.

**Fix.** A step also ends at 1 MiB. A short step used to mean the end of the range, so a page now says explicitly where to continue. A failed step is
logged and repeated after 1 s, not silently every 2 ms. `ClaimExpiryQueue` also forgets a failed load, after which it had collected changes without a bound.

**Cost.** Sweeps over large values take more steps.

**Test.** `BackgroundSweepTest`; both of its tests failed before.

A directory that 0.2.0 had left in this loop was started with the same heap. It
had all 300 edges, and `graph verify` was clean.
