# The long fault runs, and a review of the checkers

Until now the simulator had run 5,000 seeds, the fault runner a few minutes on a busy host, and nothing had run on separate
machines. This check began with neither the system nor its checkers written by the checker. The machines and the final
figures are in [fault-runs-0.1.0.md](fault-runs-0.1.0.md).

## What the simulator found

| Run | Failed | Cause | Fix |
| --- | --- | --- | --- |
| 100,000 seeds of `ad28c05` | 1 | **P6.** A transaction found a unique value absent and locked its claim. The index was dropped, a write under the new schema took the value without a claim, and the first transaction committed after it, through a partition that still had the old schema | A unique index is dropped in two steps |
| 22,000 of `3ccb1d1` | 20 | `schema apply` had begun to wait for the edge migration, which starts after a fixed 5 s. Three queued changes exceeded the 15 s limit on progress | The delay is 2 s. A request that is slower than that during the change is retried |
| 100,000 of `b81b52c` | 2 | In the one that was traced, with an intent log of 10 records, two transactions in a row each forced a rebuild of both replicas, and a search had only one retry. The other has the same message | Four retries |
| 110 of `cdb5e61` | 34 | `readEdges` had begun to ignore a costly order. The traversal steps sort again, so no user saw it | The exact and the inexact read have two names |
| 100,000 of `b0b2d9e` | 0 | | |
| 100,000 of `a29c89a` | 2 | A search failed just after the faults. For 1 s after a timeout, a front server gave each search only 100 ms | That lasts 100 ms. Giving a lone search the full timeout was rejected: refusals during an outage would take 1.5 s |
| The same, with that fix | 1 | The fix had treated a symptom in this seed. A pull was lost in a partition, and its timeout had grown with every earlier refusal, so the replica stayed stale until 1.5 s after the faults | Only timeouts extend the timeout |
| The same, with both | 0 | | |

For the drop, the alternative was to have a partition refuse a prepare once it has seen a timestamp from after the schema change.
That needs a schema version in every read and commit message. Reusing the state "building" as the first step was rejected because
a concurrent `schema apply` would build the index again. So there is a state `dropping`, in which writes maintain claims and no
read uses them, until every partition has resolved the transactions of earlier schemas.

## What real processes found

**A leader that can send but not receive** kept its followers quiet for 0.8 s, and they then waited a whole election timeout.
Stepping down sooner would cause elections whenever both followers stall. Instead its appends say that it has heard no majority
for 0.5 s, and followers then campaign at once; one answer clears the flag. Keys are writable after 0.71 s instead of 2.0 s.

**Requests to a paused leader took 1.3 s**, although the runner reported 0.75 s: it measures when each key first takes a write, not the
slowest request. The first timeout, 400 ms, ends before the election, so a follower redirects to the same node, and the second timeout
was 800 ms. It is now 400 ms as well. The write p99 of the fault's first second fell from 1,294 ms (twice) to 901 ms, but the slowest
request still took 1.3 s. Ignoring hints to a node that has timed out was rejected, because one blocked read would then divert all
requests from a healthy leader.

**A restarted storage node stalled the cluster when it got its leaderships back**, 3 s after catching up and all at once. Its two C2
compiler threads are busy for about ten seconds on 4 cores. It now gets one partition, a second one 5 s later, and the rest after another
5 s. Three restarts each, in two consecutive runs whose commits also differ in query planning:

| Leaderships return | Slowest request | Failed requests |
| --- | --- | --- |
| At once | 5.0 (the timeout), 2.1 and 3.3 s | 9,802 |
| One after another | 0.54, 0.53 and 0.18 s | 0 |

A restarted front server that gets a third of the load at once has the same problem: p99 2 s, and normal after 8 s. That is not fixed;
a load balancer's slow start should avoid it, which is not measured.

**Catch-up was limited by round trips.** A partition has one pull in flight. With 1,024 records per pull, 4.85 million updates drained in
12.1 s; with 4,096, 4.88 million in 7.5 s, with the replica's loop 66 to 80% busy. One run each. Live p99 during the drain was 34 to 50 ms in
the first run, as before it, and 59 to 101 ms in the second, against 45 to 81 ms before. An update here is one intent record, as in the design;
[index-freshness.md](../decisions/index-freshness.md) counts changed values, which are two each.

**A wrong expectation.** We meant to time the scenarios with a local cluster on each 8-core machine. Twelve nodes use 3.7 cores there at
500 operations/s and peak at 2,000 to 2,400, so the runner's own 2,100 requests/s overload it. `node_failures` missed the p99 limit in 4 of 8
cases, among them both faults of an index node, mostly by one slow second 3 to 5 s after the fault. As a diagnosis, not as a result, it passed with the
recorded clients at 100 steps/s instead of 600.

## The first round of runs

The whole set ran twice. The second round, in the documentation, had a higher rate on one machine and over a hundred other busy machines beside it.

| Run | Commit | Result |
| --- | --- | --- |
| An hour at 1,500 operations/s | `ad28c05` with `6a5c66c` | 393 faults, 1.2 million requests, no violation |
| 2 of 5, `reordered_updates`, `front_crashes`, operations, bad disks | The same | No violation |
| `node_failures`, `node_partitions` on one machine | The same | Keys writable within 0.75 s; p99 limit missed in 11 of 16 cases |
| `index_pause` on one machine | The same, `3ccb1d1`, `ba6d436` | p99 limit missed in the first (144 ms against 121), met in the others |
| `index_backlog` on one machine | The same three | 9.2 s after the benchmark had ended, then 12.3 and 11.8 s |
| Kill and pause each role, on separate machines | `3ccb1d1`, `ba6d436` | p99 back within 2.1 and 2.2 s in all 7 cases; slowest request during a storage fault 1.43 and 1.04 s |
| Power loss, partitions and clock jumps | `b81b52c` | 132,735 requests, no violation |

In the second round p99 was back only after 6.7 s for the killed storage node, through one slow second 6 s after the kill. The same fault took 0.9 to 2.2 s
in eight earlier cases. The cause of that second is not known, and the run was not repeated.

## Errors in the fault runner

- `index_pause` counted 3 conflicts of `g.tx()` as writes that failed for lack of an index. Explicit transactions had been added to the workload after
  that check, and their conflicts reach the client with or without a fault. They now have their own outcome; any other refusal still counts.
- A second hour, with seed 4, reported after 11 minutes that one front server made no progress. The server was healthy. The stock driver closes a session
  on a worker thread that waits for another worker, and the runner had given it two. Its repeat was lost with its machine, and has no result.

## Earlier corrections of the checkers

| Correction | As strict as before? |
| --- | --- |
| Owners' lifetimes overlap, instead of an owner existing at its acknowledgement | Yes. It accepts only the case in which the release began before the acknowledgement, and it adds unacknowledged owners |
| Duplicates are allowed once any commit has seen the drop of the unique index | **No.** It excused the defect above. It is removed; only an attempt whose own schema has the index as dropping is exempt |
| A batch of attempts is placed as one commit | Yes, stricter: it allows fewer orders |
| A batched request may follow one whose id is taken | **No.** A refusal was accepted for any request behind a rejected one, and a `CONSTRAINT_VIOLATION` for any request that creates a vertex. The first is now a violation, and the second needs a commit that created the same id |
| Combined operations test their targets first | Yes. It changes the workload, and removes only a sequence that no traversal produces |
| A decommissioned node may exit | **No.** It could exit for any reason, a broken Raft invariant included. It must now exit with the decommission's message |
| The benchmark matches required payments before optional ones | Yes. It differs only where the two are equal, and then the answer cannot tell them apart |
| P4's 10 s start after a decommission has finished | Weaker in those seeds, by up to 15 s, and documented. The fault runner times P4 from the last write |

Compared with the documents, the runner lacked power loss, clock faults, and the promise that reads by id and by unique value go on without any index
replica. Those are covered now. Backups, scripts, HTTP and TLS still run only without faults.

Three changes to tests were made by this check and have had no second reader: the outcome for conflicts of `g.tx()`, the driver's worker count, and the
exemption for a dropping index.

## A second reading of three later corrections

A reader who did not write them found `2723f39`, `f0b671b` and `3ccb1d1` as strict as before for P1 to P7. One progress check
is weaker since `2723f39`: during an index pause, spurious conflicts that rejected every `g.tx()` would pass.

That gap is closed: `ConflictChecker` requires, for each conflict during the pause, another append that overlapped it on one of its items. Only a read lock, or
the lock of a failed append, may be up to 1 s older, since locks are released after the response. One run of `index_pause`, on 7 processes and 4 cores,
passed. Had each of the 842 appends of its second round been refused, the rule would have reported 743 of them as changed reads, or 354 as lock conflicts.
The writer of this check did not write `2723f39`; a [second reader](release-review.md) found the check sound.

## The check of the release

The read path, the log's writes, the sync interval, the application of commits and the index had changed since the second round, so everything ran
again on `dd04bf3`, at the same rates. Two fixes followed, a byte bound on ordered edge reads and the order of successors
([many-machines.md](many-machines.md#the-second-series)). On that code the simulator, the deliberate bugs, `reordered_updates`, `front_crashes`, 15 minutes of random faults and the
power losses ran once more. The G1 options of `b5a716e` came later and were in none of these runs. No run broke P1 to P7.

| Run | Second round, `a29c89a` | Now |
| --- | --- | --- |
| 100,000 seeds | 0 failed, after two fixes | 0 failed, on both commits |
| `front_crashes`, slowest after a kill and a pause | 0.33 and 0.80 s | **1.02 and 1.19 s**; 0.31 and 0.68 s on another machine |
| `node_failures`, `node_partitions`: p99 limit missed | 5 of 16 | 5 of 16 |
| `index_backlog` on one machine | 15.0 s | 12.9 s, still a miss |
| The backlog on separate machines, per 4 million | 8.6 s | 9.7 s |
| p99 back on separate machines, worst of 7 faults | 6.7 s | 1 s |
| Slowest request after a killed storage node returns | 0.60 s | 2.2 s, 13 s after its restart; not diagnosed |
| Writes resume after all storage nodes lost power | 6 to 7 s | 9 to 11 s; not diagnosed |
| Peak of one 8-core machine | 2,875 operations/s | 4,500 |

**The miss of `front_crashes` points to its machine.** In the seconds before the two slow cases, reads by id took 45 to 150 ms and single appends over 1 s,
with no fault. Afterwards the benchmark alone had a p99 of 115 ms there at 2,000 operations/s and of 38 ms at 250, against 5 ms at 2,000 on another machine
with the same code. The repeat on the later commit ran on that other machine. Both results are in the documentation.

The hour's machine was released 32 s after its last round, so its closing checks have no result. The two runs of 15 minutes completed theirs.

The rate on one machine stayed at 2,000 operations/s, which is no longer 70% of the best machine's peak. An index node's restart, which now applies up to a
million records again, is a new case of `index-catch-up.sh`; its three runs each came soon after a flush, so the worst case is not measured.
