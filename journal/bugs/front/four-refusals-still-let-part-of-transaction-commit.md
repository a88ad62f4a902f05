# Four refusals still let a part of a transaction commit

Found by an independent model that tested the fix of [the same fault](../transaction/commit-after-refusal.md).

**Symptom.** The rest was committed after an undecodable script with `begin()`, an invalid one with a leading comment, an
undecodable request whose session id had an escape, and a body above 64 MiB on a second connection.

**Cause.** The search for the session and the `begin()` of a refused request was too literal, and a discarded body was not
searched.

**Fix.** The search decodes the argument's value, and finds `begin()` anywhere. Of an authenticated client's discarded body,
the first and last 4 KiB are searched. The first fix also let a wrong password end the transactions of its connection, and
undecodable bytecode block a managed session; both are corrected.

**Cost.** Status 413 follows the end of the body, or a second of silence. A request is still not recognized if it is on
another connection and its session is never read: in the middle of a discarded body, after `Expect: 100-continue`, or past
the connection limit.

**Test.** `TransactionSessionTest.commitsNoScriptByItselfAfterARefusedBegin` and
`commitsNothingAfterABodyWasDiscardedOnAnotherConnection`, `SessionIdSearchTest`,
`AccessTest.keepsATransactionWhoseConnectionAlsoCarriesAWrongPassword`.
