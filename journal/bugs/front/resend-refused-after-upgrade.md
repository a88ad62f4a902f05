# A resend that only an earlier release accepts is called not applied

A lead from reading the code, which a model reproduced (K27).

- **How it showed:** A front server of 0.2.0 committed a write with an `idempotencyKey`, and its response was lost. A later release refused that request, as it does Python's
  `with_('evaluationTimeout', ...).with_('idempotencyKey', ...)`, so the resend got `INVALID_REQUEST:`.
- **Cause:** The key was looked up only after the request was decoded, checked and compiled.
- **A wrong guess:** It stayed open because a request that the decoder refuses has no key. Its bytes still name one.
- **Fix:** `IdempotencyKeySearch` finds the key in the bytes, and `ResendCheck` reads it before such a refusal is sent. If it is stored or cannot be read, the error is `UNKNOWN_OUTCOME:` with the refusal's text.
  The first results cannot be returned: without a parsed request there is no fingerprint, and the key of a shared source may belong to another write.
- **What remains:** The search missed other spellings of a key, so [a rule](../../decisions/unknown-session-and-key.md) replaced it. It cannot see a first attempt that is still committing.
- **Cost:** One scan of each message that matches no template, and one read for each such refusal.
- **Tests:** `IdempotencyKeySearchTest`, `TransactionSessionTest.callsARefusedRequestNotAppliedOnlyWhileItsKeyIsNotStored` and `refusesOnlyTheAttemptOfAResendAndAppliesNoCorrectedOne`, which expected `INVALID_REQUEST:` before.
