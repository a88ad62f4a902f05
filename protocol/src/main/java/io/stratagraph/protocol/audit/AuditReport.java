package io.stratagraph.protocol.audit;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of an audit.
 *
 * @param differenceCounts has every kind
 * @param examples the first {@link #MAX_EXAMPLE_COUNT} differences
 * @param wrongLabelCounts describes each replica whose counts per label or label keys disagree with its elements
 * @param replicas null if they were not compared. If they differ, nothing else was checked
 */
public record AuditReport(
        long edgeHalfCount,
        long claimCount,
        Map<Difference.Kind, Long> differenceCounts,
        List<Difference> examples,
        List<String> wrongLabelCounts,
        @Nullable ReplicaReport replicas) {
    public static final int MAX_EXAMPLE_COUNT = 100;

    /** A front server of release 0.4.0 omits {@code wrongLabelCounts}. */
    public AuditReport {
        wrongLabelCounts = Objects.requireNonNullElse(wrongLabelCounts, List.of());
    }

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
        return differenceCounts.values().stream().mapToLong(Long::longValue).sum() + wrongLabelCounts.size();
    }
}
