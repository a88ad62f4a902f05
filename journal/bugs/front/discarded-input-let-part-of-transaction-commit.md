# Discarded input let a part of a transaction commit, or called a stored write not applied

Found by a model tester of this release's changes (t-front-1, -3, -4 and -6). [One rule](../../decisions/unknown-session-and-key.md) fixes them, and that entry has its costs.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| JavaScript committed without a first write of 40 MiB | The server closed the connection, and the driver reconnected. An eviction under memory pressure did the same | `RequestFrameDecoder` truncates such a message, which is refused by its id on the open connection | `QueryLimitsTest.commitsNothingAfterAFirstWriteThatIsTooLargeToRead`, `RequestFrameDecoderTest` |
| A commit lacked a write that got 503 at the connection limit | Its `session` was in the discarded middle of the body | All transactions to which it may belong end | `QueryLimitsTest.endsEachTransactionToWhichARefusedBodyMayBelong`, `HttpRequestReaderTest` |
| A commit lacked a truncated write after another session's rollback (an earlier fixer's lead) | Any rollback cleared the connection's mark | No rollback clears it | `AccessTest.commitsNothingAfterATruncatedWriteAndTheRollbackOfAnotherSession` |
| The close frame of a graceful stop said `RETRYABLE:` to the resend of a stored commit | It was the one close with that prefix | It says `UNKNOWN_OUTCOME:`. Requests that wait for a login delay it, and one that crosses it ends its transaction; those two have no test | `FrontHealthTest.runsNoRequestThatArrivesAfterTheDrainingClose` |
| A refused resend was `INVALID_REQUEST:` for 8 spellings of its stored key | The search read JSON without decoding it, and a miss meant "no key" | It reads the decoded request, and a miss means "unknown" | `IdempotencyKeySearchTest`, `TransactionSessionTest.givesARefusedRequestWhoseKeyCannotBeReadAnUnknownOutcome` |
| About 470 of 2,000 writes before a login got `UNKNOWN_OUTCOME:` without any commit | Each truncated message counted as a possible commit, and only 256 refusals at a time read their claim | Bytecode whose prefix names no commit is none | `AccessTest.givesNoWriteOfATruncatedBurstAnUnknownOutcome` |
| A commit lacked a write of 33 MiB from a hand-written client (a second model tester; a regression of the fixes above) | Its runtime's user agent counted as a stock driver, which names the processor first | A JSON prefix must have the `processor` member | `AccessTest.commitsNothingAfterATruncatedWriteWithoutAProcessorBeforeItsQuery` |
| The Java driver still committed without a first write of 40 MiB (the same tester) | It closes a connection that responds before the request is written, and the connection held the refusal | The prefix of an unfragmented message is passed on at its end | `RequestFrameDecoderTest.passesThePrefixOfAFrameThatIsTooLargeOnlyAtItsEnd` |

**Still open:** a first request whose session is never read (`QueryLimitsTest.endsATransactionWhoseFirstRequestIsRefusedBeforeItsSessionIsRead`), and K5 over HTTP
(`SessionBindingTest.commitsNothingOverHttpAfterARequestWasLostAtAnotherFrontServer`). Both tests are expected to fail. In K5 the committing server gets exactly the bytes of a correct, shorter transaction.

The script of t-front-6 expects status 503 for the refused write, which is now 500. With that status it passes, and the test above is as strict.
