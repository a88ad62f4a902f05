# Repairs that finish

## The log during a rebuild

A leader kept at most 1 GiB of log for a follower. If it wrote more while a snapshot was in transit, the follower then needed
another snapshot, without end.

| Option | Verdict |
| --- | --- |
| Slow down writes until the follower keeps up | One slow disk would throttle payments |
| The follower stores entries during the transfer | Needs the same space there, and a replica with a log but no state for longer |
| **The leader keeps the entries while its logs are smaller than the free disk space** | Chosen. The loop's memory pool also bounds their index |

On three real nodes with 0.8 GB of state, an empty node got 6% of its CPU time while 3.3 GB were written. Its six replicas took six
transfers, it was ready 2 s after it ran freely, and no write failed. Release 0.1.0 started 15 transfers in the same test.
Our run also showed that the 1.5 GB of log stayed after the
writes had ended, because segments were dropped only when the current one filled. A large log now ends its segment early.

## A replica without a state

Such a replica counts toward commits, so its log can be the only copy of a committed entry once the leader dies. It could not
lead, and it denied its vote to shorter logs. Not counting it does not help, because it would still deny the vote. It now
campaigns last, replicates its log, and transfers the leadership. It steps down after 2 s if nobody can take over.

## Slow links

Separate connections do not protect heartbeats, because six chunks of 1 MiB fill the queue of a 50 Mbit/s link for a second. A fixed
rate limit would need tuning for each link. Snapshots and backlogs therefore have one message in transit, of 16 KiB to 2 MiB, which halves
when its round trip exceeds the fastest by 50 ms. A backlog is paced by receipt and not by the sync, or a disk with uneven latency would
never catch up. In simulation, six snapshots of 8 MB share such a link, are each sent once, and keep its queue under 300 ms.

A transfer used to end after 0.8 s of silence. It now continues after up to a minute. It still starts again when the receiver restarts or the
leader changes.

## On real processes

`bin/fault-run --front 2 --storage 3 --index 2 --node-option=--rebuild-delay=600 --scenario slow_rebuild` ran on a virtual machine with 8 cores.
At 50 Mbit/s, 160 MB took 31 and 34 s, with seven transfers for seven replicas and no failed request. On an oversubscribed host the same step
failed 4,319 requests; the errors were overload refusals and connection timeouts, and no leader changed meanwhile.

The first form of the second step proved nothing. At 2 Mbit/s the empty node began its data transfers only after the link was repaired. The
link now narrows once they have begun. All six were then in transit for the 165 s in which the leaders wrote 3 GiB. The node was ready
4.6 s after the repair of the link, with one transfer per replica, and no request failed.
