# Resident indexes took twice their budget, and ended the index node

Found by a model tester, in release 0.4.0 too, without a fault.

## Symptom

With indexes of over about 40% of the heap and four searches a second on each, the node exited with `OutOfMemoryError`: at 118 MiB of resident postings on a heap of 300 MiB, and at 412 MiB on 1 GiB.

## Cause

A segment had just over 512 KiB, so G1 gave each a whole region of 1 MiB. A map also keeps a copy of each segment's first posting, which doubles segments of one long posting. The budget counted neither.

## Fix

Segments have 224 to 448 KiB. The budget counts the copied posting, and any larger array twice. Cost: about 2.3 times as many segments, through which each write-back iterates; not measured.

## Test

`ResidencyManagerTest.countsTheHeapThatLongPostingsTake` covers the accounting. Only the tester's script, on a real heap, covers the size of segments.
