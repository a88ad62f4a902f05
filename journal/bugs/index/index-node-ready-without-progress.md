# An index node that served no search stayed `ready`

Found by an independent model that tested the core under faults.

**Symptom.** An index node had lost its links to all replicas of a partition, had a frozen disk, or was a million updates behind. It stayed
`ready` with `/health` 200, so the other replica of its shard had `CAN STOP`. After that one stopped, all searches failed.

**Cause.** A replica's readiness was set at its first catch-up and never cleared.

**Fix.** `ShardReplica.isReady` is evaluated for each heartbeat and each `/health`. It needs a successful pull from every partition in the last
3 s, no read of the store that has run for 2 s, and no backlog above the serving limit for more than 1 s. `cluster status` names a stalled read,
and a backlog at which a node is not ready; it used to be silent below 100,000 updates.

**Two related observations.**

- Once, a node with a frozen disk failed all searches while the status listed nothing. That run was not reproduced. Reads that hang while pulls
  succeed give this result in the simulator, and are now reported. A healthy second replica serves every search meanwhile. A disk that blocks
  reads was noticed only when a search read it. Now each heartbeat starts a direct read of one small file of the store, and the node is not ready once that has
  taken 10 s. A read of a key would come from a cache. A file system without direct I/O is not probed. The first version read into a heap buffer, for which the JDK leaked
  68 KiB of native memory per probe, as another independent model found; the buffer is now direct (`RocksStoreTest`).
- Heavy text writes left a healthy replica over a million updates behind. It was not stalled. With only the C1 compiler and a load average of 140
  on 32 cores, clients wrote 105,000 postings/s. The replica applied 45,000/s during the writes and 110,000/s after them, and served again after
  32 s. The index tier does not slow writers, so that is unchanged; the manual states it.

**Cost.** While a partition has no leader for over 2 s, all index nodes of its shard are `starting`, and none has `CAN STOP`.
The table of `cluster status` shows a node with a backlog as `lagging`; the JSON form keeps the states of release 0.2.0.

**Tests.** `IndexReadinessTest`, of which all but the failover case failed before the fix, and `ClusterStatusCommandTest`.
