package io.stratagraph.bench.client;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.runtime.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.apache.tinkerpop.gremlin.driver.ResultSet;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.util.ser.Serializers;

/** Sends through TinkerPop's Java driver, with one connection pool per endpoint. Thread-safe. */
public final class StockSender implements Sender {
    private static final int MAX_REQUESTS_PER_CONNECTION = 4096;
    private static final int CONNECTION_TIMEOUT_MILLIS = 3_000;
    private static final int BLOCKING_TIMEOUT_SECONDS = 60;
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration FAILOVER_DELAY = Duration.ofMillis(200);
    private static final int THREADS_PER_ENDPOINT = 2;

    private final GraphTraversalSource g = EmptyGraph.instance().traversal();
    private final List<Cluster> clusters = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final Set<Integer> failedEndpoints = ConcurrentHashMap.newKeySet();

    public StockSender(Servers servers, int connectionsPerEndpoint) {
        for (NodeAddress endpoint : servers.endpoints()) {
            Cluster.Builder builder = Cluster.build(endpoint.host())
                    .port(endpoint.port())
                    .serializer(Serializers.GRAPHBINARY_V1)
                    .nioPoolSize(Math.min(THREADS_PER_ENDPOINT, connectionsPerEndpoint))
                    .workerPoolSize(THREADS_PER_ENDPOINT)
                    .minConnectionPoolSize(connectionsPerEndpoint)
                    .maxConnectionPoolSize(connectionsPerEndpoint)
                    .maxInProcessPerConnection(MAX_REQUESTS_PER_CONNECTION)
                    .maxSimultaneousUsagePerConnection(MAX_REQUESTS_PER_CONNECTION)
                    .maxWaitForConnection(CONNECTION_TIMEOUT_MILLIS)
                    .maxWaitForClose(CONNECTION_TIMEOUT_MILLIS);
            if (servers.user() != null) {
                builder.credentials(servers.user(), servers.password());
            }
            if (servers.sslContext() != null) {
                builder.enableSsl(true).sslContext(servers.sslContext());
            }
            Cluster cluster = builder.create();
            clusters.add(cluster);
            clients.add(cluster.connect().alias("g"));
        }
    }

    @Override
    public CompletableFuture<List<Object>> send(int endpointIndex, Query query) {
        return send(endpointIndex, query.buildTraversal(g));
    }

    public CompletableFuture<List<Object>> send(int endpointIndex, Traversal<?, ?> traversal) {
        Bytecode bytecode = traversal.asAdmin().getBytecode();
        CompletableFuture<List<Object>> future = new CompletableFuture<>();
        CompletableFuture.completedFuture(clients.get(endpointIndex % clients.size()))
                .thenCompose(client -> client.submitAsync(bytecode))
                .thenCompose(ResultSet::all)
                .whenComplete((results, error) -> {
                    if (error == null) {
                        future.complete(expandResults(results));
                    } else {
                        future.completeExceptionally(toFailure(error));
                    }
                });
        return future;
    }

    /** Opens the pools now, since the driver otherwise does so inside the first request. Skips endpoints that are down. */
    public void openConnections() {
        for (int index = 0; index < clients.size(); index++) {
            send(index, g.inject(0)).exceptionally(_ -> List.of()).join();
        }
    }

    /** Sends {@code traversal} and waits for its results. */
    public List<Object> execute(int endpointIndex, Traversal<?, ?> traversal) {
        try {
            return send(endpointIndex, traversal)
                    .orTimeout(BLOCKING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException exception) {
            throw toFailure(exception);
        }
    }

    /**
     * Executes a traversal that is safe to repeat, and tries the other endpoints for a while if it fails. An endpoint
     * that failed is avoided until all have, since each attempt at a dead one costs a connection timeout.
     */
    public List<Object> executeWithFailover(int endpointIndex, Traversal<?, ?> traversal) {
        long deadlineNanos = System.nanoTime() + FAILOVER_TIMEOUT.toNanos();
        for (int attempt = 0; ; attempt++) {
            int index = chooseEndpoint(endpointIndex + attempt);
            try {
                return execute(index, traversal);
            } catch (RequestFailure failure) {
                if (failure.getCode() == ErrorCode.INVALID_REQUEST
                        || (attempt > 0 && System.nanoTime() > deadlineNanos)) {
                    throw failure;
                }
                if (failure.getCode() == ErrorCode.UNKNOWN_OUTCOME) {
                    failedEndpoints.add(index);
                }
                LockSupport.parkNanos(FAILOVER_DELAY.toNanos());
            }
        }
    }

    private int chooseEndpoint(int preferredIndex) {
        for (int offset = 0; offset < clients.size(); offset++) {
            int index = (preferredIndex + offset) % clients.size();
            if (!failedEndpoints.contains(index)) {
                return index;
            }
        }
        failedEndpoints.clear();
        return preferredIndex % clients.size();
    }

    private static List<Object> expandResults(List<Result> results) {
        List<Object> values = new ArrayList<>(results.size());
        results.forEach(result -> Traversers.addExpanded(result.getObject(), values));
        return values;
    }

    private static RequestFailure toFailure(Throwable error) {
        Throwable cause = error;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        return RequestFailure.fromMessage(cause.getMessage() == null ? cause.toString() : cause.getMessage());
    }

    @Override
    public void close() {
        // The driver's event loops end only after a quiet period of 2 s, which is not worth waiting for.
        clusters.forEach(Cluster::closeAsync);
    }
}
