# Fault runs of release 0.1.0

[guarantees.md](../../docs/guarantees.md) describes the scenarios and their limits.

The runs are of commit `dd04bf3`, or, where marked with †, of `4c53e4b` with the change of `203022f`. The machines are AMD EPYC
virtual machines that share their hosts, which take up to a quarter of their time. No run lost a write or gave a wrong answer.
[independent-check.md](independent-check.md) has the earlier runs and the defects that they found.

## One machine

3 front, 5 storage and 4 index nodes on 8 cores, with 500,000 edges. The benchmark sends 2,000 operations/s, and the runner's
requests come on top. The machines differ: with the benchmark alone, p99 was 5 ms on one, whose peak is 4,500 operations/s, and
115 ms on another.

| Run | Result |
| --- | --- |
| An hour of random faults | 356 faults, 1.28 million recorded requests; all 66 rounds passed. The run was stopped before its closing checks, of earlier rounds' vertices and of the benchmark's answers |
| 15 more minutes, with the closing checks † | 99 faults, 324,000 recorded requests |
| 2 of 5 replicas lost, 7 storage nodes, 15 minutes | 74 faults, 282,000 recorded requests |
| `rebuild` | An empty storage node is ready after 9.2 s, an empty index node after 3.0 s |
| `reordered_updates`, `front_crashes`, on the slow machine | Clean index. **The 1 s limit is missed** in 2 of 12 crashes: keys are written again 1.02 s after a kill and 1.19 s after a pause |
| The same on the fast machine † | Clean index; at most 0.31 s after a kill and 0.68 s after a pause |
| `operations`, on the slow machine | 3 nodes added and balanced in 51 s, a decommission in at most 11 s, a lost node replaced in 54 s |
| `corrupt_disk`, `full_disk` | All 12 nodes exited and named the cause |
| `index_pause` | No search fails and p99 is normal. Without a replica, a refusal takes at most 1.53 s and no write fails |
| `node_failures`, `node_partitions` | Every key is writable after at most 0.88 s. **The p99 limit is missed** in 5 of the 16 cases |
| `index_backlog` | No search fails and p99 is normal. **The limit is missed**: 4.5 million updates drain in 12.9 s |

On a 32-core host, 80 front, 120 storage and 40 index processes without benchmark load passed 150 s of random faults on
`b5a716e`, and 100 s with another seed after `203022f`.

With the runner's requests, p99 on these machines can exceed 100 ms before any fault. The timed limits are therefore also
measured on separate machines.

## Separate machines

3 front and 5 storage nodes with 4 cores each, 4 index nodes with 2, and a round trip of 3 ms. The graph has 2 million edges.
`bench run --windows` sends 7,900 operations/s while `observe` checks the history. That is above the 4,500 operations/s at which
p99 stays within 50 ms there; before a fault it is 48 to 143 ms.

| Fault, for 16 s | Slowest request | p99 is back after | Failed requests | Slowest request after the node returns |
| --- | --- | --- | --- | --- |
| Kill the metadata leader | 0.37 s | 1 s | 0 | 2.2 s; p99 is high for 3 s |
| Pause it | 1.08 s | 1 s | 0 | 0.16 s |
| Kill another storage node | 0.71 s | 1 s | 0 | 0.76 s |
| Pause it | 1.08 s | 1 s | 0 | 0.19 s |
| Kill an index node | 0.14 s | At once | 0 | 0.12 s |
| Pause it for 30 s | 0.12 s | At once | 0 | 0.10 s |
| Kill a front server | | 1 s | 51 writes in flight had an unknown outcome | 2.5 s, since it starts cold |

| Run | Result |
| --- | --- |
| An index node is 4.9 million updates behind | They drain in 11.9 s, which is 9.7 s per 4 million. No request fails. Search and write p99 stay below 60 ms, as before |
| Power loss on one storage node, on three, twice on all five, and on the whole cluster; 6 partitions between and within tiers, one of them one-way; clocks moved 2 days in opposite directions, and back † | 134,707 recorded requests. Losing one node stops writes for 0.70 s. After a loss of all five they resume 9 to 11 s after the processes are started. The clock jumps stop no write |

At higher rates, the loss of a storage node **misses the 3 s limit**; [many-machines.md](many-machines.md) has the
runs on 30 and 120 machines.

## Simulator

| Commit | Seeds | Failed | Requests | Faults | Time |
| --- | --- | --- | --- | --- | --- |
| `4c53e4b` with the change of `203022f` | 1 to 100,000 | 0 | 36.6 million | 749,730 | 22 minutes on two AMD EPYC virtual machines of 8 cores |
