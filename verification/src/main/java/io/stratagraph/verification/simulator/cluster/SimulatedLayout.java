package io.stratagraph.verification.simulator.cluster;

import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.transaction.cache.CacheOptions;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The size and the limits of a simulated cluster. */
public record SimulatedLayout(
        int frontCount,
        ClusterShape shape,
        RaftOptions raftOptions,
        PartitionOptions partitionOptions,
        Duration rebuildDelay,
        long cacheBytes,
        LoopConditions loopConditions,
        boolean forwardsIntents,
        int zoneCount,
        ReadPolicy readPolicy,
        @Nullable CacheOptions frontCache) {
    /** Three storage nodes with two partitions, one index shard with two replicas, and the production limits. */
    public static final SimulatedLayout SMALL = new SimulatedLayout(
            2,
            new ClusterShape(3, 2, 2, 3, 2),
            RaftOptions.DEFAULT,
            PartitionOptions.DEFAULT,
            StorageNode.DEFAULT_REBUILD_DELAY,
            16 << 20,
            LoopConditions.DEFAULT,
            false,
            0,
            ReadPolicy.LEADER,
            null);

    /** Draws 3 or 5 replicas, and often limits so low that a short run truncates, collects, evicts and rebuilds. */
    public static SimulatedLayout draw(RandomGenerator random) {
        int replicaCount = random.nextInt(4) == 0 ? 5 : 3;
        int storageCount = replicaCount + (random.nextInt(3) == 0 ? 1 : 0);
        int indexCount = random.nextInt(4) == 0 ? 4 : 2;
        ClusterShape shape = new ClusterShape(storageCount, indexCount, random.nextInt(2, 5), replicaCount, 2);
        PartitionOptions partitionOptions = new PartitionOptions(
                random.nextBoolean()
                        ? Duration.ofMillis(random.nextInt(100, 2000))
                        : PartitionOptions.DEFAULT.outcomeWindow(),
                random.nextBoolean()
                        ? Duration.ofMillis(random.nextInt(1000, 3000))
                        : PartitionOptions.DEFAULT.historyWindow(),
                random.nextBoolean() ? random.nextInt(8, 64) : PartitionOptions.DEFAULT.maxIntentCount());
        return new SimulatedLayout(
                random.nextInt(2, 4),
                shape,
                random.nextInt(4) == 0 ? RaftOptions.DEFAULT : RaftOptions.MINIMAL,
                partitionOptions,
                random.nextInt(3) == 0
                        ? Duration.ofMillis(random.nextInt(1500, 4000))
                        : StorageNode.DEFAULT_REBUILD_DELAY,
                random.nextBoolean() ? 16 << 20 : random.nextInt(1 << 10, 32 << 10),
                random.nextBoolean() ? LoopConditions.DEFAULT : drawLoopConditions(random),
                random.nextBoolean(),
                random.nextInt(4) == 0 ? 0 : replicaCount,
                random.nextInt(3) == 0 ? ReadPolicy.LEADER : ReadPolicy.ZONE,
                switch (random.nextInt(3)) {
                    case 0 -> drawCacheOptions(CacheOptions.Scope.ALL, random);
                    case 1 -> drawCacheOptions(CacheOptions.Scope.FILTERS, random);
                    default -> null;
                });
    }

    public SimulatedLayout withShape(ClusterShape newShape) {
        return new SimulatedLayout(
                frontCount,
                newShape,
                raftOptions,
                partitionOptions,
                rebuildDelay,
                cacheBytes,
                loopConditions,
                forwardsIntents,
                zoneCount,
                readPolicy,
                frontCache);
    }

    /** Returns this layout with a cache in each front server. */
    public SimulatedLayout withFrontCache(CacheOptions options) {
        return new SimulatedLayout(
                frontCount,
                shape,
                raftOptions,
                partitionOptions,
                rebuildDelay,
                cacheBytes,
                loopConditions,
                forwardsIntents,
                zoneCount,
                readPolicy,
                options);
    }

    /** Draws limits at which short lists are truncated, entries are merged early or removed, and every test gets a filter. */
    private static CacheOptions drawCacheOptions(CacheOptions.Scope scope, RandomGenerator random) {
        int shortListLength = random.nextInt(1, 4);
        return new CacheOptions(
                scope,
                1 << 20,
                shortListLength,
                2 * shortListLength + random.nextInt(2, 6),
                random.nextBoolean() ? 64 : random.nextInt(1, 6),
                Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(300)),
                4 * shortListLength);
    }

    /** Returns the zone of the node with {@code number} among those of its role, which is empty if there are no zones. */
    public String getZone(long number) {
        return zoneCount == 0 ? "" : "zone" + number % zoneCount;
    }

    /** Draws loops on which queues form, long tasks yield often and reads wait for their frames. */
    private static LoopConditions drawLoopConditions(RandomGenerator random) {
        return new LoopConditions(
                Duration.ofNanos(random.nextInt(1_000, 100_000)),
                Duration.ofMillis(random.nextInt(4)),
                random.nextInt(1, 16),
                LoopConditions.DEFAULT.requestMemoryBytes());
    }
}
