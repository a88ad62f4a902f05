# `CONSTRAINT_VIOLATION` preceded the owner of the value

Found by the model tester `history` (find 2) on release 0.4.0.

## Symptom

A write with a timeout of about 50 ms was refused for a taken unique value, and the client's next read found no owner: 5 of 36 errors.

## Cause

A final error describes a snapshot, so it waits until the stable timestamp includes that. If the wait failed and the request was cancelled by then, `TransactionManager` reported the error all the same. It meant to keep the
text of a cancellation. A failure of the commit's planning also ran no abort listeners, so the request counted as committing, and its timeout did not end it.

## Fix

After a failed wait the request gets its cancellation or the timeout, never the error. A failed planning rolls the transaction back.

Wrong guess: I took a taken vertex id for a second instance, since the participant tests its latest state, and wrote a further wait for it. The creation also has a read condition on the id, so an owner that is newer than the snapshot is a conflict. I removed the wait.

## Test

`StableTimestampTest.cancelledWriteReportsNoConstraintViolationOfAnUnpublishedSnapshot`.
