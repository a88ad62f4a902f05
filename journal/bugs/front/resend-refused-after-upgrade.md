# A resend that only 0.2.0 accepts is refused, although it was applied

A lead from reading the code, which a model reproduced. **It is open.**

- **How it shows:** A front server of 0.2.0 commits a write with an `idempotencyKey`, and its response is lost. If this release refuses that request, as it does Python's
  `with_('evaluationTimeout', ...).with_('idempotencyKey', ...)`, the resend gets `INVALID_REQUEST:` in place of the first results. Nothing is applied twice, also not by a corrected request with that key.
- **Cause:** The key is looked up only after the request is decoded, checked and compiled.
- **No fix was built.** A request that the decoder or the parser refuses has no key and no fingerprint to look up. For the other refusals, each would need a read from storage, and the key of
  a shared source may belong to another write. Every other such write of that client is refused as well, so it has to be corrected before the upgrade in any case.
- **Test:** `TransactionSessionTest.returnsTheResultsOfAResendThatOnlyAnEarlierReleaseAccepts` is expected to fail.
