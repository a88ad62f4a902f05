# The fault runner

The simulator checks the protocol from inside, with timestamps and receipts. The fault runner has to judge the shipped
processes from outside, knowing only what a stock driver sent and received. Its checks were derived from the promises
and the documentation, before reading any transaction, storage or index code, and without the simulator's checker.

All figures here are from a 32-core host that other work kept at a load average of 25 to 80, without benchmark load
unless stated. They show that things work, and are poor latency figures.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to check serializability without timestamps | Appends to logs: a read reveals the version order, so the check is a cycle search | A general linearizability search, which is exponential in the unknown outcomes that faults produce |
| Blind writes, which cannot append | Unique values and an interval test | Only comparing final values, which misses stale reads |
| Searches | Two forms. One request searches and reads the same vertices by id, so the results must be equal. A bare search, as users write it, is checked against the versions that it could have seen | Only the first, which may take another execution path than a user's search |
| Memory over an hour | Rounds of 40 s with fresh vertices. One hash per round remains, and is compared at the end | One history with an incremental checker: much more code |
| Partitions | TCP proxies. Nodes bind 127.0.0.2 and advertise 127.0.0.1, and `/proc` tells which node opened a connection | Packet filters need root and cannot tell loopback processes apart by port; namespaces need another launcher |
| Old disks | Copy the directory while the process is stopped by a signal | A copy after a clean shutdown, which no crash produces |

Proxies cost latency and a pair of sockets per connection, so timed scenarios and large clusters run without them.

## Transports, backups and the upgrade

| Question | Chosen | Rejected |
| --- | --- | --- |
| Scripts and HTTP | TinkerPop's translator turns each traversal into a script, so one workload and one checker serve all transports. A resend under an idempotency key draws its transport again | Handwritten scripts, which would duplicate every request |
| A transport that always fails | Each round demands a success on each | Nothing: the checkers accept any number of unknown outcomes |
| Is a backup a snapshot? | The restored vertices enter the history as reads that last as long as `backup create` | Comparing with a quiescent source, which needs the writes to stop |
| The source's faults during a restore | They continue | Waiting for the restore, as at first: on a busy host, a round of 5 minutes had one fault |
| The upgrade | The first round runs on the old release's launcher, and the history continues across the kill | Archived directories, which exist too, but have no unresolved transaction |

On a virtual machine with 8 cores, `--upgrade-from` with `--tls`, 200,000 edges and the benchmark at 300 operations/s passed 900 s: 59
faults of all 21 kinds, 247,189 requests, 8,286 writes that 0.1.0 acknowledged, and 4 backups that were restored through 9 further faults.
The new paths found no defect. On such a machine with 32 GiB, 240 processes did not start: a metadata voter ran out of heap after 4 minutes.

## Can it fail?

The simulator's deliberate bugs, compiled into real nodes; one run of 20 s each on 2 front, 3 storage and 2 index nodes:

| Removed rule | Violations | Reported as |
| --- | --- | --- |
| Freshness barrier | 709 | Search freshness |
| Verification | 18 | Search precision |
| Version comparison | 3 | Index convergence, search freshness |
| Validation | 285 | Atomicity, durability, uniqueness |
| Validation of claims | 204 | Atomicity, durability, uniqueness |
| Lock check | 471 | Atomicity, durability, uniqueness |
| Waiting for pending writes | 176 | Those three, and search precision |
| Reads raise later commits | 30 | Those three, and search freshness |
| Recovering replicas do not vote | 1 | Progress only, in 30 s of `partition_and_empty_storage`: a node never became ready |
| The fence | 0 | Missed, also in 30 s of `partition_links`, which was added for it |
| The timestamp lease | 0 | Missed in 30 s of `partition_links` |

The last two need a particular order of messages, so only the simulator is evidence for those rules.

## What it found

No lost write, wrong answer or duplicate in the system. It did find:

- **A paused metadata leader cost clients 1.1 s**, over the limit of 1 s, although the election took about 0.5 s. A request
  first waited for a timestamp, and then for a 400 ms timeout on the same silent node as leader of its data partition. Now
  a front server that sees the metadata leader replaced after a failed round tries other replicas first. Two clusters side by
  side, four pauses each: 1.08 s (worst 1.11) before, 0.70 s (worst 0.72) after.
- **Damage that was found during start-up** ended the log with a stack trace or a bare RocksDB message such as "CURRENT file
  does not end with newline". The remedy was 20 lines up. It is now the last line.
- **A leader that can send but not receive** makes its keys unwritable for 2.0 s, presumably because its heartbeats prevent
  an election until it steps down. Fixed later; see [independent-check.md](../measurements/independent-check.md).
- **A false alarm of its own.** The uniqueness check assumed that an owner exists when its acknowledgement arrives. A paused
  front server acknowledged after 2.8 s, when the owner had been read, dropped and replaced five times. The check now asks
  whether each of two owners was created before the other can have been dropped. That also covers unacknowledged owners that
  a read has seen, and both cases are unit tests. The saved history passes it.

## Results

| Run | Result |
| --- | --- |
| Random faults, 170 s, with the benchmark at 300 operations/s | 47,891 requests, no violation |
| Random faults, 5 replicas with 2 lost, 240 s | 26 faults, 79,477 requests, no violation |
| All 21 kinds, 420 s, `--rebuild-delay=2` and `--forward-intents`, so that replicas can move during faults | 59 faults, 164,677 requests, no violation |
| All 21 kinds, 200 s, default settings | 31 faults, 72,982 requests, no violation |
| An existing cluster of 8, 12 and 4 nodes with 200,000 edges, 110 s, benchmark at 300 operations/s | 17 faults, 53,694 requests, no violation |
| `reordered_updates` | 79 delays, 16 concurrent repairs, no rebuild, clean index |
| `front_crashes` | 136 recoveries. Keys written again after 0.19 s (worst 0.70) for a kill, 0.50 s (worst 0.69) for a pause |
| `index_pause` | 0 of 30,980 searches failed. With all replicas paused, a refusal took 0.17 s (worst 1.50) and 0 of 2,321 writes failed |
| `index_backlog` | 4.24 million updates drained in 4.2 s. Search p99 14.7 ms and write p99 14.3 ms, against 9.5 and 9.4 before |
| `node_failures` | Every key writable after at most 0.42 s for a kill and 0.73 s for a pause, apart from the case above. After both faults of the metadata leader the p99 limit was missed, while other clusters were starting on the host |
| `operations` | No violation. 3 nodes added and balanced in 33 s, a decommission in 6 s, a lost node replaced in 49 s (45 s is the delay) |
| `corrupt_disk` | 7 of 10 nodes exited with the cause; 3 kept running, with no wrong answer |
| `full_disk` | Both roles exited with the cause, and recovered from the same disk |
