# A misplaced idempotency key was ignored

Found by an independent model that tested the clients.

**Symptom.** A key in a child traversal, or in the header `X-Idempotency-Key`, got status 200, and the resend was applied
twice.

**Cause.** Only the root's steps and one header name were checked.

**Fix.** Child traversals are checked too, and any spelling counts in a step, a header or the URL.

**Cost.** A proxy that adds such a header to every request must stop doing so.

**Test.** `ProtocolTest.refusesAKeyInAChildTraversalOrInAnySpellingOfAHeader`.
