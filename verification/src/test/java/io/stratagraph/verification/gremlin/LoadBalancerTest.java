package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.stratagraph.verification.cluster.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The shipped HAProxy configuration in front of two stub servers. Each serves its health and its name on one port. */
@Tag("cluster")
@Timeout(120)
class LoadBalancerTest {
    private final List<StubServer> servers = new ArrayList<>();
    private Process haproxy;
    private int proxyPort;

    private static final class StubServer {
        final HttpServer server;
        final Semaphore healthChecks = new Semaphore(0);

        volatile String health;

        StubServer(String name, String initialHealth) throws IOException {
            health = initialHealth;
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                boolean isCheck = exchange.getRequestURI().getPath().equals("/health");
                try (exchange) {
                    byte[] body = (isCheck ? health + "\n" : name).getBytes(StandardCharsets.UTF_8);
                    exchange.sendResponseHeaders(isCheck && !health.equals("ready") ? 503 : 200, body.length);
                    exchange.getResponseBody().write(body);
                }
                healthChecks.release(isCheck ? 1 : 0);
            });
            server.start();
        }
    }

    @AfterEach
    void stopServers() throws InterruptedException {
        if (haproxy != null) {
            haproxy.destroyForcibly().waitFor();
        }
        servers.forEach(stub -> stub.server.stop(0));
    }

    @Test
    void sendsNoNewConnectionToAStoppingServerAndKeepsItsOpenOnes() throws Exception {
        startProxy("ready");
        try (Socket first = openConnection(1);
                Socket second = openConnection(1)) {
            awaitHealthChecks();
            servers.getFirst().health = "stopping";
            awaitHealthChecks();

            assertThat(List.of(fetchServerName(first), fetchServerName(second)))
                    .containsExactlyInAnyOrder("front1", "front2");
        }
        assertOnlySecondServerIsUsed();
    }

    @Test
    void skipsADeadServerWhileNoneIsHealthy() throws Exception {
        startProxy("not ready");
        servers.getFirst().server.stop(0);

        assertOnlySecondServerIsUsed();
    }

    private void assertOnlySecondServerIsUsed() throws IOException {
        for (int clientNumber = 1; clientNumber <= 8; clientNumber++) {
            try (Socket connection = openConnection(clientNumber)) {
                assertThat(fetchServerName(connection)).isEqualTo("front2");
            }
        }
    }

    private void startProxy(String health) throws Exception {
        Assumptions.assumeTrue(ExamplesTest.isInstalled("haproxy"), "needs haproxy");
        proxyPort = TestCluster.findFreeBasePort();
        ProcessBuilder builder =
                new ProcessBuilder("haproxy", "-q", "-db", "-n", "100", "-f", "../deploy/haproxy/haproxy.cfg");
        builder.environment().put("GREMLIN_ADDRESS", "127.0.0.1:" + proxyPort);
        builder.environment().put("STICKY_ADDRESS", "127.0.0.1:" + (proxyPort + 1));
        for (int number = 1; number <= 2; number++) {
            servers.add(new StubServer("front" + number, health));
            int port = servers.getLast().server.getAddress().getPort();
            builder.environment().put("FRONT" + number + "_ADDRESS", "127.0.0.1:" + port);
            builder.environment().put("FRONT" + number + "_ADMIN_PORT", Integer.toString(port));
        }
        haproxy = builder.start();
        awaitHealthChecks();
    }

    /** Returns when HAProxy has evaluated a check of each server that began after this call. */
    private void awaitHealthChecks() throws InterruptedException {
        for (StubServer stub : servers) {
            stub.healthChecks.drainPermits();
            stub.healthChecks.acquire(3);
        }
    }

    private Socket openConnection(int clientNumber) throws IOException {
        return new Socket(
                InetAddress.getLoopbackAddress(), proxyPort, InetAddress.ofLiteral("127.0.0." + clientNumber), 0);
    }

    private static String fetchServerName(Socket connection) throws IOException {
        connection.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        String response = new String(connection.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return response.substring(response.lastIndexOf('\n') + 1);
    }
}
