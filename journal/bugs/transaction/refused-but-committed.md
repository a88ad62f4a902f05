# A slow write to a contended vertex was reported as not applied, and committed

**Found by** an independent model that tested the fix of transactions-5.

**How it showed.** With 90 ms of delay to storage, 11 of 304 requests that timed out as `RETRYABLE` were stored.

**Cause.** Detaching a slow request from its batch told every request of the transaction that it was aborted. If the slow one was the first, it then committed that transaction.

**Fix.** The abort is reported only if the transaction holds earlier requests, in which case it is rolled back.

**Cost.** Such a request can end as `UNKNOWN_OUTCOME` again.

**Tests.** `ContendedWritesTest.slowRequestThatCommitsIsNotReportedAsAborted`, which failed before.
