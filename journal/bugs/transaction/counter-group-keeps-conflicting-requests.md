# After a reset of a counter, requests that always conflict starved its increments

- **Found by:** an independent model that tested transactions. No release had the groups.
- **How it showed:** One of two counters of a vertex was overwritten. Later, ten requests a second incremented it and checked a busy seller. Plain increments fell from hundreds in 8 s to at most 6.
- **Cause:** The reset made the counter the key of a [group](conflicting-batch-member.md). A request joined the group of the oldest key that it read, so no later conflict split that group.
- **Fix:** A group is the set of all conflict keys that its requests read.
- **Second cause:** The test still failed after that. A batch that ran out of time returned its other requests to the front of the queue, so a slow group took every turn of the groups. Such a group now moves behind the others.
- **Cost:** Requests that read different combinations of conflict keys share no batch.
- **Test:** `ContendedWritesTest.requestsThatKeepConflictingLeaveTheGroupOfAnEarlierConflict`. Its slowest increment took over 9 s before the second fix, and under 0.2 s after it, with 15 seeds.
- **Third cause,** seen when the tester's control starved on cold nodes of a busy host: a slow request filled a batch by itself, and a group formed only after a mixed batch. A conflict on another vertex now always forms one.
  `ContendedWritesTest.slowRequestsThatConflictElsewhereAreGroupedWithoutAMixedBatch` fails without that.
