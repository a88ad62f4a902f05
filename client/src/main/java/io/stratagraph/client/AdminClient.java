package io.stratagraph.client;

import static java.net.HttpURLConnection.HTTP_CLIENT_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.model.ClusterId;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminMethod;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.PropertyBatch;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Calls one front server over HTTP. Thread-safe.
 *
 * <p>A refusal of the request is a {@link StratagraphException} with the server's code, and a refusal of the caller a
 * {@link CommandException}. A server that cannot be reached gives {@code RETRYABLE}, and a connection that breaks gives
 * {@code UNKNOWN_OUTCOME}.
 */
public final class AdminClient {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CLUSTER_ID_TIMEOUT = Duration.ofSeconds(15);
    private static final String CLUSTER_ID_PATH = "/admin/" + AdminProtocol.CLUSTER_ID_OPERATION;
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(10);
    /** Credentials, role, a path that the server lacks, or another cluster: no other request body would fare better. */
    private static final Set<Integer> ACCESS_STATUSES = Set.of(401, 403, 404, 421);

    /** Above the longest {@code evaluationTimeout} that a query can set. */
    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(61);

    private static final String PLAIN_JSON = "application/vnd.gremlin-v3.0+json;types=false";

    private static final int LEASE_REQUIRED_STATUS = 428;
    private static final int TOO_MANY_REQUESTS_STATUS = 429;

    /** A load balancer may give each attempt to another front server, which accepts only its own leases. */
    private static final int MAX_LEASE_COUNT = 100;

    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final int MIN_LEASE_BATCH_SIZE = 16;

    /** A paused front server must not outlast the leases of the others. */
    private static final Duration LEASE_BATCH_TIMEOUT = AdminProtocol.LEASE_DURATION.dividedBy(2);

    /** A proxy may drop a header without a value. */
    private static final String NO_LEASE = "none";

    /**
     * These must not run after the command has ended. They send their body only when the server asks for it, in case it is paused,
     * and carry {@linkplain AdminProtocol#LEASES_HEADER leases}, in case a proxy delays them.
     */
    private static final Set<String> DESTRUCTIVE_PATHS = Stream.of(
                    AdminProtocol.DROP_VERTEX,
                    AdminProtocol.APPLY_SCHEMA,
                    AdminProtocol.APPLY_RESTORE_SCHEMA,
                    AdminProtocol.DECOMMISSION_NODE,
                    AdminProtocol.RECOVER_PARTITIONS,
                    AdminProtocol.FINALIZE_UPGRADE,
                    AdminProtocol.REPAIR_INDEX,
                    AdminProtocol.REPAIR_GRAPH,
                    AdminProtocol.REFILL_AND_REPAIR_GRAPH)
            .map(method -> "/admin/" + method.name())
            .collect(Collectors.toUnmodifiableSet());

    /** These overwrite values, and carry {@link BatchLeases}. The marker of a restore refuses its late batches. */
    private static final Set<String> BATCH_PATHS =
            Set.of("/admin/" + LoadBatch.OPERATION, "/admin/" + PropertyBatch.OPERATION);

    private record QueryRequest(String gremlin) {}

    private record QueryResult(JsonNode data) {}

    private record QueryResponse(QueryResult result) {}

    private record ErrorResponse(@Nullable String message) {}

    private final ServerProbe probe = new ServerProbe(this::sendProbe);
    private final BatchLeases batchLeases = new BatchLeases(MAX_LEASE_COUNT);
    private final HttpClient http;
    private final String scheme;
    private final NodeAddress endpoint;
    private final @Nullable String authorization;
    private volatile @Nullable ClusterId clusterId;
    private boolean bindsLazily;

    /** Creates a client without TLS and credentials. */
    public AdminClient(NodeAddress endpoint) {
        this(createHttpBuilder().build(), "http", endpoint, null);
    }

    public AdminClient(HttpClient http, String scheme, NodeAddress endpoint, @Nullable String authorization) {
        this(http, scheme, endpoint, authorization, null);
    }

    private AdminClient(
            HttpClient http,
            String scheme,
            NodeAddress endpoint,
            @Nullable String authorization,
            @Nullable ClusterId clusterId) {
        this.clusterId = clusterId;
        this.http = http;
        this.scheme = scheme;
        this.endpoint = endpoint;
        this.authorization = authorization;
    }

    public static HttpClient.Builder createHttpBuilder() {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(CONNECT_TIMEOUT);
    }

    public NodeAddress getEndpoint() {
        return endpoint;
    }

    /** Returns a client of another front server with the same credentials and cluster id. */
    public AdminClient withEndpoint(NodeAddress otherEndpoint) {
        return new AdminClient(http, scheme, otherEndpoint, authorization, clusterId);
    }

    /** Returns null unless this client is {@linkplain #bindToCluster bound}. */
    public @Nullable ClusterId getClusterId() {
        return clusterId;
    }

    /**
     * Asks the server for its cluster id, and returns a client whose operator commands only that cluster accepts. If this
     * client is bound already, the call checks that the server belongs to its cluster.
     */
    public AdminClient bindToCluster() {
        String id = new String(
                postRequest(CLUSTER_ID_PATH, "application/octet-stream", new byte[0], CLUSTER_ID_TIMEOUT),
                StandardCharsets.UTF_8);
        if (!id.matches("\\p{XDigit}{16}")) {
            throw new CommandException("endpoint=%s did not respond with a cluster id".formatted(endpoint));
        }
        return new AdminClient(http, scheme, endpoint, authorization, ClusterId.parse(id));
    }

    /**
     * Returns a client that binds itself to the first cluster that tells its id, for a command that repeats requests and must also work
     * while the server has none.
     */
    public AdminClient withLazyBinding() {
        AdminClient client = withEndpoint(endpoint);
        client.bindsLazily = true;
        return client;
    }

    private void tryBindToCluster() {
        try {
            clusterId = bindToCluster().clusterId;
        } catch (StratagraphException e) {
            if (e.getCode() != ErrorCode.RETRYABLE) {
                throw e;
            }
        }
    }

    /** Returns whether {@code refusal} says that the server's release lacks the operation. */
    public static boolean isUnknownOperation(CommandException refusal) {
        return String.valueOf(refusal.getMessage()).startsWith(ErrorCode.INVALID_REQUEST + ": unknown operation ");
    }

    /** Runs the operator command {@code operation} and returns its response body. */
    public byte[] call(String operation, byte[] body) {
        return postRequest("/admin/" + operation, "application/octet-stream", body, RESPONSE_TIMEOUT);
    }

    /** Like {@link #call}, for an idempotent operation: retries it while it fails as retryable or unknown. */
    public byte[] callWithRetries(String operation, byte[] body) {
        return Retries.callWithRetries(() -> call(operation, body));
    }

    public <R> R call(AdminMethod<Void, R> method) {
        return parseResponse(call(method.name(), new byte[0]), method.responseType());
    }

    public <Q, R> R call(AdminMethod<Q, R> method, Q request) {
        byte[] body = request instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : Json.toBytes(request);
        return parseResponse(call(method.name(), body), method.responseType());
    }

    /** For an operation whose duration grows with the graph. The server times out each step. */
    public <R> R callWithoutTimeout(AdminMethod<Void, R> method) {
        return postWithoutTimeout(method, new byte[0]);
    }

    public <Q, R> R callWithoutTimeout(AdminMethod<Q, R> method, Q request) {
        return postWithoutTimeout(method, Json.toBytes(request));
    }

    private <R> R postWithoutTimeout(AdminMethod<?, R> method, byte[] body) {
        return parseResponse(
                postRequest("/admin/" + method.name(), "application/octet-stream", body, null), method.responseType());
    }

    /** Runs a gremlin-lang script and returns the array of its results as plain JSON. */
    public JsonNode runQuery(String script) {
        byte[] body =
                postRequest("/gremlin", "application/json", Json.toBytes(new QueryRequest(script)), QUERY_TIMEOUT);
        return parseResponse(body, QueryResponse.class).result().data();
    }

    /** Returns the array of the queries that are running on this server. */
    public JsonNode listQueries() {
        return callQueryStatus("").path("queries");
    }

    public void cancelQuery(UUID queryId) {
        callQueryStatus("cancelQuery=true&queryId=" + queryId);
    }

    private JsonNode callQueryStatus(String form) {
        return parseResponse(
                postRequest(
                        AdminProtocol.QUERY_STATUS_PATH,
                        "application/x-www-form-urlencoded",
                        form.getBytes(StandardCharsets.UTF_8),
                        RESPONSE_TIMEOUT),
                JsonNode.class);
    }

    private HttpRequest createRequest(
            String path, String contentType, byte[] body, @Nullable Duration timeout, List<String> leases) {
        boolean isDestructive = DESTRUCTIVE_PATHS.contains(path);
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(scheme + "://" + endpoint + path))
                .header("Content-Type", contentType)
                .header("Accept", PLAIN_JSON)
                .header(AdminProtocol.VERSION_HEADER, AdminProtocol.VERSIONS.toString())
                .expectContinue(isDestructive)
                // Without a body, the request would be complete before the server has asked for one.
                .POST(HttpRequest.BodyPublishers.ofByteArray(
                        isDestructive && body.length == 0 ? Json.toBytes(Map.of()) : body));
        if (isDestructive || BATCH_PATHS.contains(path) || !leases.isEmpty()) {
            request.header(AdminProtocol.LEASES_HEADER, leases.isEmpty() ? NO_LEASE : String.join(",", leases));
        }
        if (timeout != null) {
            request.timeout(timeout);
        }
        if (authorization != null) {
            request.header("Authorization", authorization);
        }
        ClusterId boundId = clusterId;
        if (boundId != null) {
            request.header(AdminProtocol.CLUSTER_ID_HEADER, boundId.toString());
        }
        return request.build();
    }

    /** Waits for the response only while the server responds to probes, since a paused process leaves its connections open. */
    private HttpResponse<byte[]> sendRequest(HttpRequest request) throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<byte[]>> response =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
        try {
            while (true) {
                try {
                    return response.get(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException pending) {
                    if (probe.pollTimeout()) {
                        throw new IOException(
                                "no response to a probe within timeoutSeconds=" + CLUSTER_ID_TIMEOUT.toSeconds(),
                                pending);
                    }
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
        } finally {
            response.cancel(true);
        }
    }

    private CompletableFuture<?> sendProbe() {
        return http.sendAsync(
                createRequest(CLUSTER_ID_PATH, "application/octet-stream", new byte[0], CLUSTER_ID_TIMEOUT, List.of()),
                HttpResponse.BodyHandlers.discarding());
    }

    private byte[] postRequest(String path, String contentType, byte[] body, @Nullable Duration timeout) {
        if (bindsLazily && clusterId == null && !path.equals(CLUSTER_ID_PATH)) {
            tryBindToCluster();
        }
        boolean isBatch = BATCH_PATHS.contains(path);
        List<String> leases = new ArrayList<>();
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            long startNanos = System.nanoTime();
            BatchLeases.Grant grant = isBatch
                    ? batchLeases.computeGrant(startNanos)
                    : new BatchLeases.Grant(leases, startNanos + AdminProtocol.LEASE_DURATION.toNanos());
            try {
                HttpResponse<byte[]> response =
                        fetchResponse(createRequest(path, contentType, body, timeout, grant.leases()));
                Optional<String> lease = findLease(response);
                if (response.statusCode() != 200 && lease.isEmpty()) {
                    throw createError(response);
                }
                if (isBatch) {
                    batchLeases.recordResponseTime(System.nanoTime() - startNanos);
                }
                if (lease.isEmpty()) {
                    return response.body();
                } else if (isBatch) {
                    batchLeases.addLease(lease.get(), System.nanoTime());
                } else {
                    addLeases(leases, lease.get());
                }
            } catch (StratagraphException e) {
                if (e.getCode() == ErrorCode.UNKNOWN_OUTCOME && !grant.leases().isEmpty()) {
                    waitForLeaseEnd(grant.endNanos());
                }
                throw e;
            }
        }
        throw StratagraphException.retryable("endpoint=%s received none of attemptCount=%d within leaseSeconds=%d"
                .formatted(endpoint, MAX_ATTEMPT_COUNT, AdminProtocol.LEASE_DURATION.toSeconds()));
    }

    private void addLeases(List<String> leases, String receivedLease) {
        if (!leases.isEmpty()) {
            leases.addAll(fetchLeases(Math.clamp(2L * leases.size(), MIN_LEASE_BATCH_SIZE, MAX_LEASE_COUNT)));
        }
        leases.add(receivedLease);
        leases.subList(0, Math.max(0, leases.size() - MAX_LEASE_COUNT)).clear();
    }

    private static Optional<String> findLease(HttpResponse<byte[]> response) {
        return Optional.of(new String(response.body(), StandardCharsets.UTF_8))
                .filter(text -> response.statusCode() == LEASE_REQUIRED_STATUS && text.matches("\\p{XDigit}{1,64}"));
    }

    /**
     * Sends {@code requestCount} requests at once, since leases that are collected in turn can all expire within one rotation of a load
     * balancer. They ask for the cluster id, which has no effect.
     */
    private List<String> fetchLeases(int requestCount) {
        HttpRequest request = createRequest(
                CLUSTER_ID_PATH, "application/octet-stream", new byte[0], LEASE_BATCH_TIMEOUT, List.of(NO_LEASE));
        List<CompletableFuture<Optional<String>>> leases = Stream.generate(() -> http.sendAsync(
                                request, HttpResponse.BodyHandlers.ofByteArray())
                        .thenApply(AdminClient::findLease)
                        .exceptionally(_ -> Optional.empty())
                        .completeOnTimeout(Optional.empty(), LEASE_BATCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                .limit(requestCount)
                .toList();
        return leases.stream().flatMap(lease -> lease.join().stream()).toList();
    }

    /** Afterwards no server accepts the request, so it cannot undo what the caller does next. */
    private static void waitForLeaseEnd(long leaseEndNanos) {
        try {
            Thread.sleep(Duration.ofNanos(leaseEndNanos - System.nanoTime()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private HttpResponse<byte[]> fetchResponse(HttpRequest request) {
        if (probe.isStillUnresponsive()) {
            throw StratagraphException.retryable(
                    "The front server at endpoint=%s does not respond".formatted(endpoint));
        }
        try {
            return sendRequest(request);
        } catch (ConnectException | HttpConnectTimeoutException e) {
            throw StratagraphException.retryable(
                    "No front server accepts connections at endpoint=%s; check --endpoint and that the cluster runs"
                            .formatted(endpoint));
        } catch (IOException e) {
            if (e instanceof SSLHandshakeException && isTlsRefusal(e)) {
                throw new CommandException(
                        "The TLS handshake with endpoint=%s failed: %s".formatted(endpoint, e.getMessage()), e);
            }
            throw StratagraphException.unknownOutcome("The connection to endpoint=%s failed: %s%s"
                    .formatted(endpoint, e, scheme.equals("http") ? ". If the server uses TLS, pass --tls-ca." : ""));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("Interrupted while waiting for endpoint=" + endpoint, e);
        }
    }

    /** The JDK also reports a connection that ends during the handshake, as a load balancer's does in an outage. */
    private static boolean isTlsRefusal(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof CertificateException
                        || String.valueOf(cause.getMessage()).contains("Received fatal alert"));
    }

    private RuntimeException createError(HttpResponse<byte[]> response) {
        String message = readErrorMessage(response.body());
        if (ACCESS_STATUSES.contains(response.statusCode()) && message.startsWith(ErrorCode.INVALID_REQUEST + ": ")) {
            return new CommandException(message);
        }
        for (ErrorCode code : ErrorCode.values()) {
            if (message.startsWith(code + ": ")) {
                return new StratagraphException(
                        code, message.substring(code.name().length() + 2));
            }
        }
        String detail = "endpoint=%s responded with status=%d: %s".formatted(endpoint, response.statusCode(), message);
        if (response.statusCode() == TOO_MANY_REQUESTS_STATUS) {
            return StratagraphException.retryable(detail);
        }
        // Without an error code, these come from a proxy, which may have forwarded the request or still do so.
        return response.statusCode() >= HTTP_INTERNAL_ERROR || response.statusCode() == HTTP_CLIENT_TIMEOUT
                ? StratagraphException.unknownOutcome(detail)
                : new CommandException(detail);
    }

    /** Returns the message of a JSON error, or else the whole body, since a proxy may send any text under any content type. */
    private static String readErrorMessage(byte[] body) {
        String text = new String(body, StandardCharsets.UTF_8);
        try {
            return Optional.ofNullable(Json.readResponse(body, ErrorResponse.class))
                    .map(ErrorResponse::message)
                    .orElse(text);
        } catch (IOException e) {
            return text;
        }
    }

    private <R> R parseResponse(byte[] body, Class<R> type) {
        try {
            return Json.readResponse(body, type);
        } catch (IOException e) {
            throw new CommandException(
                    "endpoint=%s did not respond with JSON: %s".formatted(endpoint, e.getMessage()), e);
        }
    }
}
