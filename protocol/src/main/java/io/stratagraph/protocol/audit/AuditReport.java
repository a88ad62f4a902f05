package io.stratagraph.protocol.audit;

import java.util.List;
import java.util.Map;

/**
 * The result of an audit.
 *
 * @param differenceCounts has every kind
 * @param examples the first {@link #MAX_EXAMPLE_COUNT} differences
 */
public record AuditReport(
        long edgeHalfCount, long claimCount, Map<Difference.Kind, Long> differenceCounts, List<Difference> examples) {
    public static final int MAX_EXAMPLE_COUNT = 100;

    public long countDifferences() {
        return differenceCounts.values().stream().mapToLong(Long::longValue).sum();
    }
}
