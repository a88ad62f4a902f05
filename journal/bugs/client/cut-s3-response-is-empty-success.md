# An S3 response that was cut counted as empty, or ended the follower

**Found by** a model that tested release 0.4.0.

**How it showed.** After a response cut inside its headers, a restore gave 1 of 100 vertices and a load 50 of 100 rows, with exit status 0 (libraries-3). A 503 without its body ended `backup follow` (libraries-7).

**Cause.** The HTTP client took the end of the stream for the end of the headers, and the SDK an empty body for an empty result. A cut error body was an unchecked exception that nothing retried.

**Fix.** An interceptor makes a successful response without a length or a transfer encoding retryable. The asynchronous client retries cut bodies. A listing must say that it is complete, and `SHA256SUMS` is read once.
Three leads were run against a mock: a listing cut in its body is now retried, repeated common prefixes are listed once, and `isDirectory` continues after an empty page.

**Cost.** A successful response that only the end of its connection delimits is refused.

**Tests.** `BackupDamageTest.restoresExactlyOrNamesTheFileOfADamagedResponse`, `S3DirectoryTest.listsEachEntryOnceAcrossEmptyPagesAndRepeatedPrefixes`.
