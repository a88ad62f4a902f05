package io.stratagraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.stratagraph.client.load.ServerDiscovery;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.PropertyBatch;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
    private record Response(int status, String body) {}

    private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
    private HttpServer server;
    private AdminClient client;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
            try (exchange) {
                Response response = responses.remove();
                exchange.sendResponseHeaders(response.status(), 0);
                exchange.getResponseBody().write(response.body().getBytes(UTF_8));
            }
        });
        server.start();
        client =
                new AdminClient(new NodeAddress("127.0.0.1", server.getAddress().getPort()));
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void retriesWhenALoadBalancerHasLostItsFrontServer() {
        responses.add(new Response(502, "<h1>502 Bad Gateway</h1>"));
        responses.add(new Response(200, "done"));
        assertThat(client.callWithRetries("load", new byte[0])).asString(UTF_8).isEqualTo("done");
    }

    @ParameterizedTest
    @ValueSource(ints = {408, 500, 502, 524})
    void reportsAnUnknownOutcomeForTheErrorOfAProxy(int status) {
        responses.add(new Response(status, "<h1>Proxy error</h1>"));
        assertThatThrownBy(() -> client.call("load", new byte[0])).hasMessageStartingWith("UNKNOWN_OUTCOME: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Bad Gateway", "null", "{\"message\": []}"})
    void reportsAnUnknownOutcomeWhateverTheBodyOfAProxysJsonError(String body) {
        server.createContext("/admin/load", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", "application/json");
                exchange.sendResponseHeaders(504, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
        assertThatThrownBy(() -> client.call("load", new byte[0])).hasMessageStartingWith("UNKNOWN_OUTCOME: ");
    }

    /** A listening socket that accepts nothing behaves like a paused process. */
    @Test
    @Timeout(60)
    void continuesOnAnotherServerWhenOneIsPaused() throws IOException {
        try (ServerSocket paused = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.1"))) {
            FrontServers servers = new FrontServers(
                    List.of(new AdminClient(new NodeAddress("127.0.0.1", paused.getLocalPort())), client));
            responses.add(new Response(200, "done"));

            byte[] response = Retries.callWithRetries(
                    Duration.ofSeconds(3),
                    _ -> {},
                    () -> servers.callServer(0, front -> front.call("load", new byte[0])));

            assertThat(response).asString(UTF_8).isEqualTo("done");
        }
    }

    @Test
    void completesNoFinalizationRequestUntilTheServerAsksForItsBody() {
        Queue<Headers> requestHeaders = new ConcurrentLinkedQueue<>();
        server.createContext("/admin/" + AdminProtocol.FINALIZE_UPGRADE.name(), exchange -> {
            try (exchange) {
                requestHeaders.add(exchange.getRequestHeaders());
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(Json.toBytes(new AdminProtocol.UpgradeResult(3)));
            }
        });

        assertThat(client.call(AdminProtocol.FINALIZE_UPGRADE).featureVersion()).isEqualTo(3);
        assertThat(requestHeaders.element().getFirst("Expect")).isEqualToIgnoringCase("100-continue");
        assertThat(requestHeaders.element().getFirst("Content-Length")).asInt().isPositive();
    }

    @Test
    void collectsLeasesBehindARoundRobinLoadBalancer() {
        Queue<String> serverLeases = new ConcurrentLinkedQueue<>(List.of("a1", "b2", "c3", "a1"));
        server.createContext("/admin/" + AdminProtocol.FINALIZE_UPGRADE.name(), exchange -> {
            try (exchange) {
                String lease = serverLeases.remove();
                boolean isAccepted = exchange.getRequestHeaders()
                        .getFirst(AdminProtocol.LEASES_HEADER)
                        .contains(lease);
                exchange.sendResponseHeaders(isAccepted ? 200 : 428, 0);
                exchange.getResponseBody()
                        .write(isAccepted ? Json.toBytes(new AdminProtocol.UpgradeResult(3)) : lease.getBytes(UTF_8));
            }
        });

        assertThat(client.call(AdminProtocol.FINALIZE_UPGRADE).featureVersion()).isEqualTo(3);
        assertThat(serverLeases).isEmpty();
    }

    /** Each attempt of the command takes one unit of time, and a lease lasts less than one rotation of attempts. */
    @Test
    void collectsLeasesOfManyServersBeforeTheyExpire() {
        int serverCount = 40;
        AtomicInteger requestCount = new AtomicInteger();
        AtomicInteger attemptCount = new AtomicInteger();
        server.createContext("/admin/", exchange -> {
            try (exchange) {
                boolean isAttempt = exchange.getRequestURI().getPath().endsWith(AdminProtocol.FINALIZE_UPGRADE.name());
                int now = isAttempt ? attemptCount.incrementAndGet() : attemptCount.get();
                int serverIndex = requestCount.getAndIncrement() % serverCount;
                String leases = exchange.getRequestHeaders()
                        .getOrDefault(AdminProtocol.LEASES_HEADER, List.of())
                        .toString();
                boolean isAccepted = leases.contains("%02x%04x".formatted(serverIndex, now - 1));
                exchange.sendResponseHeaders(isAccepted ? 200 : 428, 0);
                exchange.getResponseBody()
                        .write(
                                isAccepted
                                        ? Json.toBytes(new AdminProtocol.UpgradeResult(3))
                                        : "%02x%04x".formatted(serverIndex, now).getBytes(UTF_8));
            }
        });

        assertThat(client.call(AdminProtocol.FINALIZE_UPGRADE).featureVersion()).isEqualTo(3);
    }

    /** The proxy responds with 504 to the third request, and could forward it at any later time. */
    @ParameterizedTest
    @ValueSource(strings = {LoadBatch.OPERATION, PropertyBatch.OPERATION})
    void batchCannotRunAfterItsUnknownOutcomeIsReported(String operation) {
        List<String> sentLeases = new CopyOnWriteArrayList<>();
        server.createContext("/admin/" + operation, exchange -> {
            try (exchange) {
                sentLeases.add(exchange.getRequestHeaders().getFirst(AdminProtocol.LEASES_HEADER));
                int status = isAccepted(sentLeases.getLast()) ? 200 : 428;
                exchange.sendResponseHeaders(sentLeases.size() == 3 ? 504 : status, 0);
                exchange.getResponseBody()
                        .write("%016x%016x".formatted(1, System.nanoTime()).getBytes(UTF_8));
            }
        });
        client.call(operation, new byte[0]);

        assertThatThrownBy(() -> client.call(operation, new byte[0])).hasMessageStartingWith("UNKNOWN_OUTCOME: ");

        assertThat(sentLeases).hasSize(3).noneMatch(AdminClientTest::isAccepted);
    }

    private static boolean isAccepted(String lease) {
        return lease == null
                || (lease.length() == 32
                        && System.nanoTime() - HexFormat.fromHexDigitsToLong(lease.substring(16))
                                < AdminProtocol.LEASE_DURATION.toNanos());
    }

    @Test
    void leaseOfABatchCoversASlowLinkAndEndsWithItsGrant() {
        long secondNanos = 1_000_000_000;
        long serverOffsetNanos = 77 * secondNanos;
        BatchLeases leases = new BatchLeases(1);
        leases.addLease("%016x%016x".formatted(1, serverOffsetNanos), 0);
        leases.recordResponseTime(20 * secondNanos);

        BatchLeases.Grant grant = leases.computeGrant(30 * secondNanos);

        long serverEndNanos =
                HexFormat.fromHexDigitsToLong(grant.leases().getFirst().substring(16))
                        + AdminProtocol.LEASE_DURATION.toNanos();
        assertThat(serverEndNanos - serverOffsetNanos)
                .isEqualTo(grant.endNanos())
                .isGreaterThan(50 * secondNanos);
    }

    /** A TCP load balancer without a front server accepts a connection and closes it. */
    @Test
    void retriesAConnectionThatEndsDuringTheTlsHandshake() throws IOException {
        try (ServerSocket proxy = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.1"))) {
            Thread.startVirtualThread(() -> {
                while (!proxy.isClosed()) {
                    try (Socket connection = proxy.accept()) {
                        connection.shutdownOutput();
                        connection.getInputStream().readAllBytes();
                    } catch (IOException _) {
                        // The client or the test has ended.
                    }
                }
            });
            AdminClient tlsClient = new AdminClient(
                    AdminClient.createHttpBuilder().build(),
                    "https",
                    new NodeAddress("127.0.0.1", proxy.getLocalPort()),
                    null);

            assertThatThrownBy(tlsClient::bindToCluster)
                    .isInstanceOfSatisfying(
                            StratagraphException.class,
                            failure ->
                                    assertThat(failure.getCode().isTransient()).isTrue());
        }
    }

    @Test
    void retriesWhenAProxyLimitsTheRequestRate() {
        responses.add(new Response(429, "Too Many Requests"));
        responses.add(new Response(200, "done"));
        assertThat(client.callWithRetries("load", new byte[0])).asString(UTF_8).isEqualTo("done");
    }

    @Test
    void recognizesAnOperationThatTheServerLacks() {
        responses.add(new Response(404, "INVALID_REQUEST: unknown operation restore/resume"));
        assertThatThrownBy(() -> client.call("restore/resume", new byte[0]))
                .isInstanceOfSatisfying(
                        CommandException.class,
                        refusal -> assertThat(AdminClient.isUnknownOperation(refusal))
                                .isTrue());
    }

    @Test
    void lazyBindingKeepsTheFirstClusterId() {
        List<String> sentIds = new CopyOnWriteArrayList<>();
        server.createContext("/admin/split", exchange -> {
            try (exchange) {
                sentIds.add(exchange.getRequestHeaders().getFirst(AdminProtocol.CLUSTER_ID_HEADER));
                exchange.sendResponseHeaders(200, -1);
            }
        });
        responses.add(new Response(503, "RETRYABLE: The front server has not joined a cluster yet"));
        responses.add(new Response(200, "a".repeat(16)));
        AdminClient lazyClient = client.withLazyBinding();

        for (int count = 0; count < 3; count++) {
            lazyClient.call("split", new byte[0]);
        }

        assertThat(sentIds).containsExactly(null, "a".repeat(16), "a".repeat(16));
    }

    @Test
    @Timeout(60)
    void movesToAFrontServerThatWasDownAtTheStart() throws IOException {
        HttpServer second =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write("a".repeat(16).getBytes(UTF_8));
                    }
                });
        second.start();
        try {
            responses.add(new Response(200, "a".repeat(16)));
            responses.add(new Response(200, """
                    {"feature_version": 4, "nodes": [{"role": "front", "state": "down", "address": "127.0.0.1:%d"}]}
                    """.formatted(second.getAddress().getPort())));
            FrontServers servers = new FrontServers(ServerDiscovery.discoverServers(client, _ -> {})::getServers);
            server.stop(0);

            NodeAddress address = Retries.callWithRetries(
                    () -> servers.callServer(0, front -> front.bindToCluster().getEndpoint()));

            assertThat(address)
                    .isEqualTo(new NodeAddress("127.0.0.1", second.getAddress().getPort()));
        } finally {
            second.stop(0);
        }
    }

    @Test
    void readsLongMapKeysAndNumbers() {
        String data = "[{\"%s\":%s}]".formatted("k".repeat(60_000), "7".repeat(2_000));
        responses.add(new Response(200, "{\"result\":{\"data\":%s}}".formatted(data)));
        assertThat(client.runQuery("g.V().valueMap()")).hasToString(data);
    }

    /** The loader takes a {@code StratagraphException} for a bad row, and would report every row. */
    @Test
    void endsTheCommandWhenTheRoleIsMissing() {
        responses.add(new Response(403, "INVALID_REQUEST: the request needs the role write"));
        assertThatThrownBy(() -> client.call("load", new byte[0]))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("role write");
    }

    @Test
    void recoveryWaitsForAStartingNodeThatHoldsTheLastReplica() throws InterruptedException {
        Outage outage = new Outage(List.of(0), Outage.Cause.LAST_REPLICA_UNREACHABLE, List.of("storage1"), List.of());
        for (List<Outage> outages : List.of(List.of(outage), List.<Outage>of())) {
            responses.add(new Response(200, new String(Json.toBytes(new MajorityRecovery.Progress(outages)), UTF_8)));
        }

        assertThat(new RecoveryClient(client, List.of(), _ -> {}).resumePartitions(false))
                .isEmpty();
        assertThat(responses).isEmpty();
    }
}
