package io.stratagraph.front.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.Login;
import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.lane.ServerLane;
import io.stratagraph.front.server.request.ActiveRequest;
import io.stratagraph.front.server.request.RunningQuery;
import io.stratagraph.model.ClusterId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Builds the responses of {@code /status}, {@code /gremlin/status} and the graph's summary, with the members that tools for Amazon Neptune read. */
final class StatusEndpoints {
    static final String SERVER_PATH = "/status";
    static final Set<String> SUMMARY_PATHS = Set.of("/pg/statistics/summary", "/propertygraph/statistics/summary");
    private static final int MAX_QUERY_LENGTH = 1_024;

    private StatusEndpoints() {}

    static CompletableFuture<ObjectNode> getServerStatus(ServerLane lane) {
        return lane.healthProblem()
                .get()
                .thenApplyAsync(
                        problem -> {
                            if (problem.isPresent()) {
                                throw StratagraphException.retryable(problem.get());
                            }
                            return JsonNodeFactory.instance
                                    .objectNode()
                                    .put("status", "healthy")
                                    .put("role", "writer")
                                    .put("dbEngine", "Stratagraph");
                        },
                        lane.loop());
    }

    static CompletableFuture<ObjectNode> fetchSummary(ServerLane lane) {
        // Before the server has joined, it knows no partition and would report an empty graph.
        ClusterId _ = lane.clusterId().get();
        return lane.labelCounts().get().thenApply(counts -> {
            ObjectNode response = JsonNodeFactory.instance.objectNode().put("status", "200 OK");
            ObjectNode summary =
                    response.putObject("payload").put("version", "v1").putObject("graphSummary");
            putCounts(summary, "Node", counts.vertexCounts());
            putCounts(summary, "Edge", counts.edgeCounts());
            return response;
        });
    }

    private static void putCounts(ObjectNode summary, String kind, Map<String, Long> countsByLabel) {
        String prefix = kind.toLowerCase(Locale.ROOT);
        summary.put(
                        "num" + kind + "s",
                        countsByLabel.values().stream()
                                .mapToLong(Long::longValue)
                                .sum())
                .put("num" + kind + "Labels", countsByLabel.size());
        countsByLabel.keySet().forEach(summary.putArray(prefix + "Labels")::add);
        countsByLabel.forEach(summary.putObject(prefix + "CountsByLabel")::put);
    }

    /** Lists the queries of all lanes that {@code login} may see, or shows or cancels the one with the parameter {@code queryId}. */
    static CompletableFuture<ObjectNode> handleQueryStatus(
            ClientConnection connection, Login login, Map<String, List<String>> parameters) {
        String queryId = parameters.getOrDefault("queryId", List.of("")).getFirst();
        boolean cancels = !parameters
                .getOrDefault("cancelQuery", List.of("false"))
                .getFirst()
                .equalsIgnoreCase("false");
        if (cancels && queryId.isEmpty()) {
            throw StratagraphException.invalidRequest("cancelQuery needs a queryId");
        }
        Predicate<RunningQuery> filter = query -> (login.role().includes(Role.ADMIN)
                        || login.userName().equals(query.userName()))
                && (queryId.isEmpty() || queryId.equalsIgnoreCase(query.id().toString()));
        List<CompletableFuture<List<ObjectNode>>> laneResults = connection.getAllLanes().stream()
                .map(lane -> Futures.callAcrossLoops(
                        connection.getLane().loop(),
                        lane.loop(),
                        () -> CompletableFuture.completedFuture(visitQueries(lane, filter, cancels))))
                .toList();
        return Futures.collectAll(laneResults).thenApply(results -> {
            List<ObjectNode> queries = results.stream().flatMap(List::stream).toList();
            ObjectNode response = JsonNodeFactory.instance.objectNode();
            if (queryId.isEmpty()) {
                response.put("acceptedQueryCount", queries.size())
                        .put("runningQueryCount", queries.size())
                        .putArray("queries")
                        .addAll(queries);
                return response;
            }
            if (queries.isEmpty()) {
                throw StratagraphException.invalidRequest(
                        "no query with queryId=%s is running on this front server".formatted(queryId));
            }
            return cancels ? response.put("status", "200 OK") : queries.getFirst();
        });
    }

    private static List<ObjectNode> visitQueries(ServerLane lane, Predicate<RunningQuery> filter, boolean cancels) {
        List<ObjectNode> descriptions = new ArrayList<>();
        for (ActiveRequest request : lane.dispatcher().listRequests()) {
            RunningQuery query = request.getRunningQuery();
            if (query == null || !filter.test(query)) {
                continue;
            }
            if (cancels) {
                // As RETRYABLE, the query would come back.
                request.getContext().cancel(StratagraphException.invalidRequest("the query was cancelled"));
            }
            String shape = query.query().describeShape();
            ObjectNode description = JsonNodeFactory.instance
                    .objectNode()
                    .put("queryId", query.id().toString())
                    .put("user", query.userName())
                    .put("queryString", shape.substring(0, Math.min(shape.length(), MAX_QUERY_LENGTH)));
            description
                    .putObject("queryEvalStats")
                    .put("waited", 0)
                    .put("elapsed", TimeUnit.NANOSECONDS.toMillis(lane.loop().getNanos() - request.getStartNanos()))
                    .put("memoryBytes", request.getContext().getMemory().getReservedBytes())
                    .put("cancelled", request.getContext().getCancellation() != null);
            descriptions.add(description);
        }
        return descriptions;
    }
}
