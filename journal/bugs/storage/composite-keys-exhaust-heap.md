# The index keys of one write ended every storage node, and again at each restart

Found by the model testers `queries` (find 4), `operator` (find 3) and `rules` (find 6) on release 0.4.0, without a fault.

## Symptom

With 20 composite indexes that share a short `status` and a `url` of 8,000 characters, setting the status of 5,600 vertices gave 1.8 GB of intent records. All replicas exited with `OutOfMemoryError` at that entry, at every start.
Creating or dropping vertices, changing edges and expiry did the same.

## Cause

Each composite index repeats all of its components, in the old key and the new. Admission counted each row once, and the records of an entry stayed in the heap until a write-back after it. A sliced commit held them twice.

## Fix

The [decision](../../decisions/bounded-intent-records.md) has the options.

- The intent log spills full segments to the state store ahead of its header: in the background between the slices of a commit, and on the loop if one step derives over 16 MiB. An entry of any size thus applies within a bound.
- An entry whose composite keys may exceed 8 MiB is applied alone, in slices that start at one mutation and follow the bytes that they derive.
- A prepare that may exceed 256 MiB of keys, or the node's request memory if that is more, measures them and is refused above that. Its largest element does not count, so every element stays removable. Expiry, `vertex drop`, `load` and a restore already halve a batch that is too large.

The same mistake was in two more places. A leader kept all postings of a pending write in order to learn that they do not fit a pull, and a page of an edge index's build had no bound on its postings.

## Cost

No format changes; an edge cursor may end with an index id, which release 0.4.0 ignores. Each prepare under a schema with indexes makes one more pass over its mutations, and one of some MB measures its rows. I have not measured either.
One element with gigabytes of keys, which takes a schema with hundreds of indexes on values of a megabyte, occupies its loop for seconds.

## Tests

`CompositeApplyTest`, `WriteAdmissionTest.refusesSmallWritesWhoseCompositeKeysAreTooLarge` and `IntentLogTest.servesEveryVisiblePositionThroughSpills`.

The three testers' scripts pass. A cluster that release 0.4.0 had left exiting at each start opened with the same heaps of 1.3 GiB: ready after 56 s on a loaded host, with all 5,600 updates, and `graph verify` and `index verify` were clean (one run).
