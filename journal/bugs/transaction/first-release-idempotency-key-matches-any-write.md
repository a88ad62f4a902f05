# An idempotency key of release 0.1.0 reported any write as applied

A known limit of release 0.4.0 (K10). A model's assessment showed that the server does know that it cannot tell.

## Symptom

Within a day of the upgrade, another write with such a key returned the stored result, and was not applied.

## Cause

Release 0.1.0 stored no fingerprint. `StoredWrite.matches` chose success, because `INVALID_REQUEST:` would have told a true resend that it was not applied.

## Fix

The third answer is the true one: `UNKNOWN_OUTCOME:`, with a message that says what each case means. The server does not retry it. Cost: a true resend no longer gets its stored result.

## Test

`StoredDataTest.assertIdempotencyKey`, on the data of 0.1.0. It replaces the expected failure in `KnownStorageIssuesTest`, which demanded `INVALID_REQUEST:`; that would be false for a resend.
