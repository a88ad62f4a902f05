package io.stratagraph.protocol.audit;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of an audit.
 *
 * @param differenceCounts has every kind, but {@link Difference.Kind#WRONG_LABEL_COUNT} only if it occurred
 * @param examples the first {@link #MAX_EXAMPLE_COUNT} differences
 * @param replicas null if they were not compared. If they differ, nothing else was checked
 */
public record AuditReport(
        long edgeHalfCount,
        long claimCount,
        Map<Difference.Kind, Long> differenceCounts,
        List<Difference> examples,
        @Nullable ReplicaReport replicas) {
    public static final int MAX_EXAMPLE_COUNT = 100;

    public boolean hasDamagedReplicas() {
        return replicas != null && !replicas.mismatches().isEmpty();
    }

    public boolean coversAllReplicas() {
        return replicas != null && replicas.skippedNodes().isEmpty();
    }

    public boolean hasDifferences() {
        return hasDamagedReplicas() || countDifferences() > 0;
    }

    public long countDifferences() {
        return differenceCounts.values().stream().mapToLong(Long::longValue).sum();
    }
}
