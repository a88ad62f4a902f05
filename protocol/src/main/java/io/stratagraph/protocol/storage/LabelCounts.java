package io.stratagraph.protocol.storage;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.storage.StorageMethods.LabelCountsResponse;
import io.stratagraph.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The number of vertices and of edges per label, sorted by label. A label without elements is absent. */
public record LabelCounts(Map<String, Long> vertexCounts, Map<String, Long> edgeCounts) {
    public static final LabelCounts EMPTY = new LabelCounts(Map.of(), Map.of());

    /**
     * Sums the counts that each partition's leader maintains, which are not of one snapshot. Fails as {@code RETRYABLE} while the data
     * of release 0.1.0 is being counted.
     */
    public static CompletableFuture<LabelCounts> fetchTotals(ClusterView view, long deadlineNanos) {
        return Futures.collectAll(view.getMap().listServingPartitions().stream()
                        .map(partition -> view.getRouter()
                                .callLeader(
                                        partition.id(),
                                        StorageMethods.GET_LABEL_COUNTS,
                                        partition.id(),
                                        deadlineNanos,
                                        LabelCountsResponse::redirect)
                                .thenApply(LabelCountsResponse::counts))
                        .toList())
                .thenApply(parts -> new LabelCounts(
                        sumCounts(parts, LabelCounts::vertexCounts), sumCounts(parts, LabelCounts::edgeCounts)));
    }

    private static Map<String, Long> sumCounts(
            List<LabelCounts> parts, Function<LabelCounts, Map<String, Long>> countsOf) {
        Map<String, Long> totals = new TreeMap<>();
        parts.forEach(part -> countsOf.apply(part).forEach((label, count) -> totals.merge(label, count, Long::sum)));
        return totals;
    }
}
