# Follower reads and forwarding

## Problem

Only leaders served reads. A front server that could not reach one storage node failed 84% of its requests although every partition had
a reachable majority, and one slow node set everyone's tail. On 120 machines, a skeleton of the data plane also did best when each front
server read only from its own zone, because it then sent fewer and larger frames.

## The rule

A follower asks its leader for a barrier at the read's timestamp. Under its lease, the leader raises `maxTimestamp` and captures its applied
index and its pending writes in one step. The follower serves a read once it has applied that index and the outcome of each listed write
that could change the result. Each of the four deliberate bugs that remove a part of this fails the simulator's first seed.

| What a barrier lists | Verdict |
| --- | --- |
| Hashes of the written keys | A hot seller always has a pending payment, so every read of any of its properties would wait for a commit |
| Hashes with a mask of properties and labels | Cannot tell that a new edge lies past a read's limit. We estimate that a fifth of the traversals would wait at 590,000 operations a second |
| **The prepare records, each sent once** | Chosen. The follower keeps them in the leader's kind of lock table, so a read waits for the same writes on both |

A leader refuses a barrier with more than 1 MiB of writes, as in a bulk load, and the reads then go to the leader.

**Wrong guess: that replication would bring the outcome in time.** Raft reports a commit index with the next entry or heartbeat, so on a quiet
partition a follower read can wait for 150 ms. The barrier's index therefore counts as a commit index. A test then showed the same wait behind
a pending write, so a blocked follower now also asks the leader to report that write's outcome.

A follower keeps the leader's history window and warms its cache only after it has received reads in three different seconds. Otherwise
each change of leader would trigger both.

## The two policies

Three front servers with one lane, three storage nodes with one loop and six partitions, in three zones on one host; 1 million loaded
edges; 6,000 operations a second. The policy alternated every 17 s, and the last 10 s were measured. The host had a load of 43 to 166 on 32 cores, and
CPU time per operation varied by a factor of two between intervals, on both tiers together. So the table also has their ratio.

| Read cache per node | Policy | Storage loops, us per operation | Front lanes, us | Ratio | Cache misses |
| --- | --- | --- | --- | --- | --- |
| Holds everything read (94 MB) | `leader` | 257, 268, 216 | 275, 283, 227 | 0.93 to 0.95 | 0.1% |
| | `zone` | 280, 200, 159 | 274, 184, 152 | 1.02 to 1.09 | 0.2% |
| 43 MB | `leader` | 160, 301, 190 | 165, 311, 199 | 0.95 to 0.97 | 0.5 to 0.6% |
| | `zone` | 203, 315, 156 | 176, 301, 142 | 1.05 to 1.15 | 1.5 to 2.1% |
| 29 MB, about a third | `leader` | 188, 168, 262 | 203, 177, 267 | 0.93 to 0.98 | 0.8 to 1.2% |
| | `zone` | 170, 187, 179 | 149, 165, 155 | 1.13 to 1.15 | 3.6% |

No result was wrong. With `zone`, storage costs 10 to 20% more relative to the front tier; these runs cannot say how much of that is a
saving on the front tier. A small cache misses three to four times as often. Three storage nodes are all metadata voters, so every front server has
three peers with either policy, and the gain from fewer peers cannot show here. The default is `leader`.

## Forwarding

| Option | Verdict |
| --- | --- |
| Each handler forwards to its leader | Repeats the logic in every service, and does not cover timestamps, which need particular voters |
| **The caller names the target, and a relay passes the bytes on** | Chosen. The relay has no state, so the protocols see only a longer path |

The one new hazard is a metadata replica that responds on both routes and so confirms a timestamp twice. A deliberate bug covers it.

## Slow replicas

Reads measure only the replica that they use, and a read that waits for a lock is slow on every replica. So slow reads only trigger rounds
of probes to all replicas, and those decide. The comparison is with the median, which leaves a delay on the front server's own link without effect.
