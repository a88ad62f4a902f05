package io.stratagraph.verification.simulator;

import io.stratagraph.front.admin.index.IndexVerifier;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchPage;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.protocol.index.SearchResponse;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.history.Violation;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks that every index replica holds exactly what storage implies (P4), once writes and faults have stopped. */
final class IndexChecker {
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(10);

    private final SimulatedCluster cluster;
    private final Simulation simulation;

    IndexChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
    }

    /** Waits up to 10 s for a clean {@code index verify}, which triggers no pull, with no replica still rebuilding. */
    void waitUntilExact() {
        waitUntilNoProblem("P4: the index differs from storage", () -> {
            VerificationReport report = callFront(front -> new IndexVerifier(front.runtime(), front.view()).verify());
            return report.clean() ? report.rebuilding() : report.replicas();
        });
    }

    /** Reads the unverified postings of every replica, and compares them with {@code vertices} and {@code edges} independently. */
    void comparePostings(List<VertexRecord> vertices, List<EdgeRecord> edges) {
        waitUntilNoProblem("a replica refuses searches", () -> {
            compareAllReplicas(vertices, edges);
            return List.of();
        });
    }

    /** A replica that has just been added or rebuilt may refuse for a moment. */
    private void waitUntilNoProblem(String description, Supplier<List<?>> findProblems) {
        cluster.waitUntilEmpty(description, CONVERGENCE_TIMEOUT, () -> {
            try {
                return findProblems.get();
            } catch (StratagraphException e) {
                return List.of(e.getMessage());
            }
        });
    }

    private void compareAllReplicas(List<VertexRecord> vertices, List<EdgeRecord> edges) {
        long timestamp = callFront(front -> front.view().getTimestamp());
        ClusterMap map = cluster.getReadyFronts().getFirst().view().getMap();
        for (ShardPlacement shard : map.shards()) {
            for (IndexDefinition index : map.schema().indexes()) {
                Predicate<ElementId> isInShard =
                        id -> shard.partitions().contains(map.getPartitionOfSlot(id.getSlot()));
                Stream<VertexRecord> elements = index.coversEdges()
                        ? edges.stream()
                                .filter(edge -> isInShard.test(edge.key().outVertex()))
                                .map(IndexedEdges::convertToRecord)
                        : vertices.stream().filter(vertex -> isInShard.test(vertex.id()));
                List<String> expected = elements.filter(vertex ->
                                index.label().isEmpty() || index.label().equals(vertex.label()))
                        .flatMap(vertex -> derivePostings(index, vertex))
                        .sorted()
                        .toList();
                SearchRequest request = new SearchRequest(
                        shard.id(),
                        index.id(),
                        map.recovery().epoch(),
                        timestamp,
                        KeyRanges.of(new KeyRange(new byte[0], new byte[] {-1})),
                        null,
                        false,
                        SearchRequest.MAX_POSTING_COUNT);
                for (String replica : shard.replicas()) {
                    List<String> actual = readPostings(replica, request);
                    if (!actual.equals(expected)) {
                        throw new Violation("P4: index=%s on %s has the postings %s, expected %s"
                                .formatted(index.getName(), replica, actual, expected));
                    }
                }
            }
        }
    }

    private static Stream<String> derivePostings(IndexDefinition index, VertexRecord vertex) {
        return index.computeKeys(vertex).stream().map(key -> formatPosting(key, vertex.id()));
    }

    private List<String> readPostings(String replica, SearchRequest request) {
        NodeAddress address = cluster.getNode(replica).getMachine().getAddress();
        SearchResponse response = callFront(front ->
                front.runtime().getRpc().call(address, IndexMethods.SEARCH, request, CONVERGENCE_TIMEOUT.toNanos()));
        if (!(response instanceof SearchPage page)) {
            throw StratagraphException.retryable(replica + " responded with " + response);
        }
        return page.postings().stream()
                .map(posting -> formatPosting(Postings.getKey(posting), Postings.getVertexId(posting)))
                .sorted()
                .toList();
    }

    private static String formatPosting(byte[] key, ElementId vertex) {
        return vertex + ":" + HexFormat.of().formatHex(key);
    }

    private <T> T callFront(Function<FrontProcess, CompletableFuture<T>> operation) {
        return simulation.await(cluster.getReadyFronts().getFirst().call(operation));
    }
}
