# Dropping any index ended running reads of other data

Found by a model tester of the core, on the code of release 0.4.0, without a fault.

## Symptom

A streamed read failed with "the read outlived its snapshot after 6 s" when `schema apply` dropped an unrelated index.

## Cause

Each background sweep refused all earlier snapshots 2 s after it was scheduled, because its changes are unversioned. The sweep of claims follows every dropped index.

## Fix

Only the migration to a new edge order refuses them. A read of a claim of a dropped index is refused anyway.

By the code, a `graph verify` that began before the drop of a unique index, and pins a partition over 2 s after its removal, could now report that index's claims as missing. It was refused before. I did not try that.

## Test

`GraphStoreTest.servesEarlierSnapshotsAfterAnIndexIsDropped`.
