# A batch gave its requests the shortest timeout and each other's failures

Found by the model tester `history` (finds 4 and 5) on release 0.4.0.

## Symptom

During a pause of 1.5 s, increments with a timeout of 30 s ended as `UNKNOWN_OUTCOME:` after 0.6 s, beside others with 600 ms.
While some partitions were lost, 109 of 126 plain increments of a healthy counter failed with "Partition=N is unavailable", because other requests of their batches created vertices there.

## Cause

The batch committed with the earliest deadline of its requests. It separated them only after a constraint violation, an invalid request, a marked vertex or a conflict, and passed every other error to all.

## Fix

- A batch commits until its latest deadline, and takes only requests whose remaining timeouts are within a factor of 2 of the first's. With the latest deadline alone, a request of 600 ms could have been applied 30 s after its client was told `UNKNOWN_OUTCOME:`.
- An abort names its partition. Unless that is the partition of the contended vertex, the requests run again in two halves, down to single ones. The switch over the abort reasons has no default.
- Requests that use only the contended vertex share no batch with those that use other keys, so they do not get another partition's unknown outcome either.
- The tester's two leads were real by the code: the prefetch had no timeout, and ran in the batch's context, which it cancelled when it exceeded the memory limit. It now has a timer of 250 ms and a context of its own. No test isolates these two.

Still shared: a request with other keys gets `UNKNOWN_OUTCOME:` if a partition of another such request fails during their commit. Alone, it would have found the vertex locked by that request, and failed as `RETRYABLE:`.

## Test

`BatchEquivalenceTest.outlastsAnElectionBesideRequestsWithShortTimeouts` and `failsOnlyTheRequestsThatFailAlone`, which compares each outcome with that of the same request sent singly. All five seeds fail without the fix.
