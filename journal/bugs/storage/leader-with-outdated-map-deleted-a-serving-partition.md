# A leader with an outdated map deleted a serving partition on all replicas

**Found by** an independent model that tested splits (case `0.4.0-splits-1`).

**How it showed.** A follower of an incoming partition lost its links to the metadata voters. The partition began to serve, was split in turn, and that follower
won an election during the freeze. After 60 s, 96 of 200 vertices were gone for good.

**Cause.** `SplitService` took "not serving" in its own map for "retired". The follower's map still had the partition as incoming, so it logged `Retire` and
`DeleteGraph`. With the current map it then had the targets, the only other copy, deleted as a cancelled split.

**Fix.** Each step needs an entry of the map that proves it.

- `Retire` and `DeleteGraph` need the state `RETIRED`. A map in which the partition is incoming or absent causes nothing.
- A map of an earlier recovery epoch than the transfer's causes nothing either: it may show a split that the metadata partition has lost.
- A source without its graph never has its targets deleted. That matters only while a node of 0.4.0 can still lead.

**Other readers of an outdated map.** Every use of `isServing`, `hasState` and `isDeleted` was read.

| Where | Why an old map is harmless |
| --- | --- |
| `PartitionHost.applyMap`, `ResolvedTimestamps`, `TransactionRecovery`, `TransferDriver` | `isDeleted` is false for an id that is newer than the map, so it is positive proof |
| `IntentPuller.replaceSource` | A replica follows a target only after its map has retired the source, so the target is not incoming in that map |
| `FeedMerger` | Its map came with the timestamp of the round, and it skips incoming partitions |
| `StreamClient`, `FilterLoader`, `PartitionSweep`, `UsageProbe` | They only discard memory or pause work |
| `SplitCoordinator`, `RetiredPartitionCollector` | They run on the metadata leader, and each change is tested again on the map that it replaces |

**Cost.** None. A leader without a current map keeps its source frozen, as before.

**Tests.** `SplitFaultTest.leaderWhoseMapPrecedesTheFirstSwitchDoesNotRetireTheSourceOfTheNextSplit`. The simulator had no fault that outlasts a split, and its faults
end after at most 4 s. `OutdatedMapPhase` now keeps one node's map old across two splits and a history window, in about one seed of 18.
It catches `split-retire-by-outdated-map.patch` within 20 seeds.
