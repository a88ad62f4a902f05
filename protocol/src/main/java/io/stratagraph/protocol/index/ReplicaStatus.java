package io.stratagraph.protocol.index;

import java.util.List;
import java.util.Map;

/**
 * The state of one replica of a shard.
 *
 * @param appliedPositions by partition id
 * @param lagRecordCount the records that the latest pulls reported and that are not applied yet
 * @param builtIndexIds the indexes whose postings are complete
 * @param rebuilding whether an index that the schema marks as ready is not complete
 * @param scannedPostingCount the postings that the build in progress has received
 */
public record ReplicaStatus(
        Map<Integer, Long> appliedPositions,
        long lagRecordCount,
        List<Integer> builtIndexIds,
        boolean rebuilding,
        long scannedPostingCount) {
    /** Above this {@code lagRecordCount} a replica refuses searches, which another one serves sooner than it could catch up. */
    public static final long MAX_SERVING_LAG = 16_384;
}
