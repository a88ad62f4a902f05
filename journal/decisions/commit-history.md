# One time and one schema for each timestamp

**Problem.** Release 0.4.0 took times from four clocks: `commit_time` from the writing front server, a seek and a trim from each partition's leader, a backup's date from the
server that began it, and an archive's end from the server that the follower read. One wrong clock among them gave a gap, a wrong restore or an empty feed. The schema of a time was inferred from what a follower
happened to see. Model testers showed eleven such cases, most with exit status 0.

## Where the time comes from

Only the chosen option was built; the others were rejected by reasoning, and have no numbers.

| Option | Result |
| --- | --- |
| Each front server corrects its clock by the majority, and stamps the commit as before | No new format. Times still decrease along the commit order: by the error of each estimate, and by the duration of a slow write, which sorts at its start |
| The same, with the running maximum along the commit order | A stateless reader needs the maximum over all earlier commits of all partitions, so every pull and every trim would carry it. A slow write then postdates commits that were acknowledged long before |
| Timestamps are wall times | 51 bits of microseconds end in 2041, and each failover moves timestamps 3 s ahead |
| The grant carries the time | A new layout of the most frequent message, and a commit's timestamp is not the granted one |
| **The metadata partition logs a function from timestamps to times** | Monotonic by construction. A commit does nothing new; only readers ask. Schema changes fit the same record |

An **anchor** gives the time of one timestamp, and later ones are extrapolated. The leader compares each grant with the last anchor, and logs another beyond 0.5 ms or when its clock is corrected.
Timestamps run at three quarters of the clock's rate for up to 4 s after each change of a partition's leader. An anchor therefore has that lead; without it, each such change would take about 2,000 anchors (computed).
`CommitHistoryTest` needs fewer than 100 for five kills and restarts.

No grant waits for an anchor. A read of the history does, and the leader serves only timestamps that it has issued itself or inherited, so all readers get the same times.

The clock is not expiry's single reading. With one node down and one clock slow, the majority's lower bound is the slow clock. `TrackedClock` instead keeps its offset while that lies between the bounds,
and followers track it too, since a dead leader is the usual reason for a new one.

A write's time is that of its commit timestamp, which for a slow write on an idle partition is the start of the request. That is a valid serialization point: no read saw the state between. A fresh timestamp before
such a commit, as the tester proposed, was not needed for `since`.

## The schema

The entry that stores a schema also records a timestamp, issued when it is proposed. Every transaction under that schema starts later, so the data at a timestamp satisfies the schema recorded for it.
The follower fetches the history once per segment, with an operation of its own, so the page format and the command of 0.4.0 are unchanged. Its first fallback for a server of 0.4.0 caught the wrong exception, which only a run against that release showed. A schema that a recovery adopts, or the one at the finalization, is marked as having unknown predecessors.

For segments without a history, the schema is certain only if the evidence on both sides has one version. Otherwise:

| Option | Result |
| --- | --- |
| Keep the common entries, as 0.4.0 did | An entry can be dropped and added again in between |
| Omit every index | Safe, but discards unique constraints that never changed |
| Build the indexes after the import | The cluster checks them, but only after the first write |
| **Check the common indexes against the merged files, and omit all expiry rules** | One more pass over the files. A unique index whose hashes exceed the heap is omitted |

## Expiry in a restore

An exact restore can still have the rule that caused the damage. Omitting such rules by default would silently end a legal retention, and applying them deletes the data again. The command therefore refuses, with the counts, unless `--expiry` chooses.
That includes the ordinary restore of an old backup whose elements have expired since.

## Costs

| What | Cost |
| --- | --- |
| A commit | None. With the feed on, a grant does one comparison more |
| A page of the feed that has transactions | One timestamp and one call to the metadata leader. The reader's latency and throughput were not measured again |
| With the feed on | Each metadata replica asks all storage nodes for the time once a second, and each leader with a non-empty log every 10 s |
| Availability | After a restart of the metadata leader's process, the feed and `backup create` need a majority of the storage nodes to respond once. With a silent node, the first read after the feed is turned on waits 1 s |
| A restore with expiry rules | One more pass over the data files |

## Not solved

- If a majority of the clocks, or the only storage node's, is ahead and then corrected, time stands still until it has caught up. The commits of that period have one time, and only a cursor separates them. Those times are [refused](../bugs/client/restore-after-a-clock-setback-omitted-commits.md).
- A new leader does not know its predecessor's last timestamp, only one up to 3 s before. If the majority's clocks are set back during that very election, the times of those 3 s can be lowered. Starting above the whole reservation would
  instead postdate up to 2 s of commits after every failover.
- Before the finalization, `commit_time` is still the front server's, and `since` can miss a write of a front server that is behind, or over a minute ahead.
