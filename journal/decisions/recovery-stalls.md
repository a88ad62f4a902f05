# Recoveries that never ended

## Problem

Of the seeds 1 to 17,000 of `bin/simulate --lose-majority`, 28 failed at `e3fcd88d`. None gave a wrong answer. The ordinary seeds 1 to
15,000 passed.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 23 | A partition in the middle of a move has four replicas, so its majority was three nodes, and those held every replica of the metadata partition | The metadata partition continues from a stored map |
| 2 | One lost read of the repair had a timeout of 2 minutes, during which the cluster served nobody | The timeout starts at 4 s, and doubles only while the node responds to a probe |
| 1 | The last node of `--metadata` returned with an empty disk after the partition had left it. It knew no replica, and new nodes knew only it | The leader names the replicas to every node that sends no heartbeats |
| 1 | The simulator's fault "second process" dropped a read on a connection that stayed open, which TCP cannot do | It reports the loss, as a blocked link does |
| 1 | The check demanded a successful request 25 ms after a front server's isolation, while its earlier requests still waited | It first waits for those requests, as it does after the other faults |

## Losing every replica of the metadata partition

The first reading was that the test asked too much, because the manual said to restore a backup in that case. But three disks then
decide the fate of a cluster of any size, while every data partition may be whole, and the refusal advised `cluster recover`, which could
not help.

| Option | Verdict |
| --- | --- |
| Keep the fault from destroying all replicas | Hides the case |
| Create the group on any surviving node, without the dead ones | A restarted front server knows only the dead addresses, so the command could not reach that node |
| **The operator starts the nodes empty, and they take a survivor's stored map** | Chosen. It is the procedure for a data partition too, and the guard of the last replica stays |

Empty replicas know no other node, so a storage node without a leader offers them its stored map once a second. The leader uses it only in
a Raft epoch above 0, which proves the operator's consent. Without consent the group still deletes itself, so that an original disk can
return. The restored map is unconfirmed, so the [usual steps](recovery-epochs.md) replace it by any newer one and regain the schema and the timestamps.

Two more faults were behind this one. `cluster recover` reported success in the second during which the empty replicas had a leader; it now
also needs a placed map. And consent in that second made the group delete itself and resume without end. The first fix stopped only the leader from
proposing the deletion, and 1 of 12,000 seeds showed that replicas still replayed the earlier entry.
