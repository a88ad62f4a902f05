package io.stratagraph.verification.faults.client;

import io.stratagraph.cli.options.CredentialOptions;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.verification.faults.cluster.Deployment;
import io.stratagraph.verification.faults.history.Operation.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.RequestOptions;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.apache.tinkerpop.gremlin.driver.ResultSet;
import org.apache.tinkerpop.gremlin.driver.exception.ResponseException;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.translator.GroovyTranslator;
import org.apache.tinkerpop.gremlin.util.ser.Serializers;

/** One stock driver and one HTTP client per front server, so that the caller chooses the server of each request. */
public final class FrontConnections implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final int CONNECTION_TIMEOUT_MILLIS = 1000;
    private static final int RECONNECT_INTERVAL_MILLIS = 200;
    private static final int MAX_REQUESTS_PER_CONNECTION = 1024;

    /** The driver closes a session on a worker that waits for another worker, and deadlocks if all of them do so. */
    private static final int WORKER_COUNT = 128;

    private final List<String> frontNames;
    private final List<Cluster> drivers = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final List<HttpConnection> httpConnections = new ArrayList<>();

    public FrontConnections(Deployment deployment) {
        SequencedMap<String, NodeAddress> fronts = deployment.getFrontAddresses();
        frontNames = List.copyOf(fronts.keySet());
        for (NodeAddress front : fronts.values()) {
            Cluster driver = createDriverBuilder(front, deployment.getCredentials())
                    .port(front.port())
                    .serializer(Serializers.GRAPHBINARY_V1)
                    .nioPoolSize(1)
                    .workerPoolSize(2 + WORKER_COUNT / fronts.size())
                    .minConnectionPoolSize(1)
                    .maxConnectionPoolSize(2)
                    .maxInProcessPerConnection(MAX_REQUESTS_PER_CONNECTION)
                    .maxSimultaneousUsagePerConnection(MAX_REQUESTS_PER_CONNECTION)
                    .maxWaitForConnection(CONNECTION_TIMEOUT_MILLIS)
                    .maxWaitForClose(CONNECTION_TIMEOUT_MILLIS)
                    .reconnectInterval(RECONNECT_INTERVAL_MILLIS)
                    .create();
            drivers.add(driver);
            clients.add(driver.connect().alias("g"));
            httpConnections.add(new HttpConnection(front, deployment.getCredentials(), REQUEST_TIMEOUT));
        }
    }

    public int getFrontCount() {
        return frontNames.size();
    }

    public String getFrontName(int frontIndex) {
        return frontNames.get(frontIndex);
    }

    /** Sends the traversal as bytecode and returns its results, with bulked traversers expanded. */
    public List<Object> submit(int frontIndex, Traversal<?, ?> traversal)
            throws InterruptedException, ExecutionException, TimeoutException {
        return toValues(
                sendBytecode(clients.get(frontIndex), traversal.asAdmin().getBytecode()));
    }

    List<Object> submit(int frontIndex, Traversal<?, ?> traversal, Transport transport)
            throws InterruptedException, ExecutionException, TimeoutException, IOException, ResponseException {
        return switch (transport) {
            case BYTECODE -> submit(frontIndex, traversal);
            case TRANSACTION -> submitInSession(frontIndex, traversal);
            case SCRIPT ->
                waitForResults(clients.get(frontIndex).submitAsync(toScript(traversal))).stream()
                        .map(Result::getObject)
                        .toList();
            case HTTP -> httpConnections.get(frontIndex).submit(toScript(traversal));
        };
    }

    private static Cluster.Builder createDriverBuilder(NodeAddress front, CredentialOptions credentials) {
        Cluster.Builder builder = Cluster.build(front.host());
        if (credentials.getUser() != null) {
            builder.credentials(credentials.getUser(), credentials.getPassword());
        }
        var sslContext = credentials.createSslContext();
        return sslContext == null ? builder : builder.enableSsl(true).sslContext(sslContext);
    }

    private static String toScript(Traversal<?, ?> traversal) {
        return GroovyTranslator.of("g").translate(traversal).getScript();
    }

    private List<Object> submitInSession(int frontIndex, Traversal<?, ?> traversal)
            throws InterruptedException, ExecutionException, TimeoutException {
        Client session = drivers.get(frontIndex).connect(UUID.randomUUID().toString());
        try {
            Client aliased = session.alias("g");
            List<Result> results = sendBytecode(aliased, traversal.asAdmin().getBytecode());
            sendBytecode(aliased, GraphOp.TX_COMMIT.getBytecode());
            return toValues(results);
        } finally {
            var _ = session.closeAsync();
        }
    }

    private static List<Result> sendBytecode(Client client, Bytecode bytecode)
            throws InterruptedException, ExecutionException, TimeoutException {
        return waitForResults(client.submitAsync(bytecode, RequestOptions.EMPTY));
    }

    private static List<Result> waitForResults(CompletableFuture<ResultSet> response)
            throws InterruptedException, ExecutionException, TimeoutException {
        return response.thenCompose(ResultSet::all).get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static List<Object> toValues(List<Result> results) {
        List<Object> values = new ArrayList<>();
        for (Result result : results) {
            Traverser<?> traverser = (Traverser<?>) result.getObject();
            for (long i = 0; i < traverser.bulk(); i++) {
                values.add(traverser.get());
            }
        }
        return values;
    }

    @Override
    public void close() {
        httpConnections.forEach(HttpConnection::close);
        drivers.parallelStream().forEach(Cluster::close);
    }
}
