package io.stratagraph.verification.simulator;

import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.protocol.storage.LabelCounts;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.history.Violation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Checks with {@code graph verify} that all replicas, claims and edge halves agree (P5), and that the maintained counts are exact. */
final class GraphChecker {
    private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(5);

    private GraphChecker() {}

    static void requireNoDifference(SimulatedCluster cluster) {
        AuditReport report = cluster.getSimulation()
                .await(new OperatorClient(cluster)
                        .callWithRetries(front -> GraphAudit.verifyGraph(front.runtime(), front.view())));
        if (report.hasDifferences()) {
            throw new Violation("P5: graph verify reports " + report);
        }
        cluster.waitUntilEmpty(
                "the maintained and the scanned counts differ",
                COUNT_TIMEOUT,
                () -> cluster.getSimulation()
                        .await(new OperatorClient(cluster).callWithRetries(GraphChecker::compareCounts)));
    }

    private static CompletableFuture<List<LabelCounts>> compareCounts(FrontProcess front) {
        long deadlineNanos = front.getDeadlineNanos(COUNT_TIMEOUT);
        return front.transactions()
                .runRead(
                        deadlineNanos,
                        transaction -> countLabels(
                                        transaction.getReader().findVertices(VertexQuery.LABEL, 1), VertexRecord::label)
                                .thenCombine(
                                        countLabels(
                                                transaction.getReader().findEdges(List.of(), List.of()),
                                                edge -> edge.key().label()),
                                        LabelCounts::new))
                .thenCombine(
                        LabelCounts.fetchTotals(front.view(), deadlineNanos),
                        (scanned, maintained) -> maintained.equals(scanned) ? List.of() : List.of(maintained, scanned));
    }

    private static <T> CompletableFuture<Map<String, Long>> countLabels(
            CompletableFuture<Page<T>> firstPage, Function<T, String> labelOf) {
        return firstPage
                .thenCompose(page -> page.collectItems(Integer.MAX_VALUE))
                .thenApply(items -> items.stream().collect(Collectors.groupingBy(labelOf, Collectors.counting())));
    }
}
