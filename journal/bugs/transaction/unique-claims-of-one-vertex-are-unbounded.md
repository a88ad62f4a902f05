# The claims of one vertex can be too large to remove (open)

Found by the model tester of the [bound on index keys](../storage/composite-keys-exhaust-heap.md).

## Symptom

With 40 unique composite indexes on a `url` of 900 KB, whose other components were set one per request, the vertex could not be dropped, expired or restored. Expiry's attempts delayed unrelated writes by up to 1.2 s.

## Cause

The claim of a composite value holds all components, and a removal needs every claim in one transaction. Nothing bounds their sum for a vertex.

## State

Not attempted. The tester proposes to refuse a write or a build that leaves a vertex with over 8 MiB of claims, and to remove the components of existing ones in several transactions.

## Test

`bin/check-known-issues unique_claims` fails as expected.
