package io.stratagraph.protocol.index;

import java.util.List;

/**
 * Asks one storage node for the intent records of partitions that it leads.
 *
 * @param replicaName the shard replica whose durable positions these are; {@link #NO_REPLICA} for a front server
 * @param epoch the caller's recovery epoch; a partition in another one is unavailable
 * @param readTimestamp {@link #NO_TIMESTAMP}, or the timestamp at which the pull counts as a read: the leader needs
 *     its timestamp lease, raises its highest read timestamp and reports its pending writes
 * @param maxByteCount a partition's records end with the one that reaches this size. The leader may return fewer
 * @param nextIndexId above the id of every index that the replica has kept from an earlier epoch
 */
public record PullRequest(
        String replicaName,
        long epoch,
        long readTimestamp,
        int maxByteCount,
        int nextIndexId,
        List<Partition> partitions) {
    public static final String NO_REPLICA = "";
    public static final long NO_TIMESTAMP = 0;

    /**
     * The positions in the log of one partition.
     *
     * @param positionEpoch the last recovery epoch in which the partition accepted {@code appliedPosition}. A partition
     *     that loses data reuses positions for other records
     * @param appliedPosition the response starts with the record after it. Positions start at 1
     * @param durablePosition the replica needs no record up to it again, even after a crash
     * @param knownTimestamp that of an earlier pull whose pending writes the replica still holds, or {@link #NO_TIMESTAMP}
     * @param knownSchemaVersion the partition's schema version in the response to that pull
     */
    public record Partition(
            int partitionId,
            long positionEpoch,
            long appliedPosition,
            long durablePosition,
            long knownTimestamp,
            long knownSchemaVersion) {
        public Partition(int partitionId, long positionEpoch, long appliedPosition, long durablePosition) {
            this(partitionId, positionEpoch, appliedPosition, durablePosition, NO_TIMESTAMP, 0);
        }
    }
}
