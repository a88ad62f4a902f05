# Each request of a batch was charged for the writes of all

Found by a model tester of the core, on the code of release 0.4.0, without a fault.

## Symptom

200 clients each incremented one counter and added an order of 30 KB. 8 to 15% of the requests failed as `RETRYABLE:` for memory, with 6 MB in progress on a heap of 1,000 MiB. On 200 counters, none failed.

## Cause

A request is charged the retained bytes of its transaction, at the end of its body and at each tick. In a batch, n requests of b bytes therefore reserved up to n²b.

## Fix

`GraphTransaction.createMemoryMeter` gives a request of a shared transaction only the growth while it runs. What the commit's planning reads for such a batch is charged to no request.

## Test

`BatchEquivalenceTest.chargesEachRequestForItsOwnWrites`.
