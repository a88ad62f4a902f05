package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.server.local.LocalNode;
import io.stratagraph.verification.cluster.TestCluster;
import io.stratagraph.verification.faults.cluster.ProcessSignals;
import java.io.BufferedReader;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the examples of docs/guide.md on every supported driver, through HAProxy with the shipped configuration. */
@Timeout(180)
@Tag("cluster")
public class ExamplesTest {
    private static final int PAYMENT_COUNT = 1_500;
    private static final int FRONT_COUNT = 2;

    private static TestCluster cluster;
    private static Process haproxy;
    private static int proxyPort;

    @BeforeAll
    static void startClusterAndProxy(@TempDir Path directory) throws Exception {
        assumeTrue(
                Stream.of("haproxy", "node", "npm", "curl").allMatch(ExamplesTest::isInstalled),
                "needs haproxy, node, npm and curl");
        StockDriver.installAll();
        cluster = TestCluster.start(directory);
        cluster.applySchema(Files.readString(StockDriver.EXAMPLES.resolve("schema.yaml")));
        proxyPort = TestCluster.findFreeBasePort();
        ProcessBuilder builder = new ProcessBuilder("haproxy", "-db", "-f", "../deploy/haproxy/haproxy.cfg")
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("haproxy.log").toFile());
        Map<String, String> environment = builder.environment();
        environment.put("GREMLIN_ADDRESS", LocalNode.HOST + ":" + proxyPort);
        environment.put("STICKY_ADDRESS", LocalNode.HOST + ":" + (proxyPort + 1));
        for (int number = 1; number <= FRONT_COUNT; number++) {
            LocalNode front = cluster.getCluster().getNode("front" + number);
            environment.put("FRONT" + number + "_ADDRESS", front.toAddress().toString());
            environment.put("FRONT" + number + "_ADMIN_PORT", Integer.toString(front.adminPort()));
        }
        haproxy = builder.start();
    }

    public static boolean isInstalled(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
    }

    @AfterAll
    static void stopClusterAndProxy() throws Exception {
        if (haproxy != null) {
            haproxy.destroyForcibly().waitFor();
        }
        if (cluster != null) {
            cluster.close();
        }
    }

    @BeforeEach
    void clearGraph() throws Exception {
        HttpProbe.of(cluster.getEndpoint(0)).query("g.V().drop()");
    }

    @ParameterizedTest
    @EnumSource
    void findsTheRing(StockDriver driver) throws Exception {
        assertRing(driver.startExample("FindRing.java", "find-ring.js", LocalNode.HOST, proxyPort));
    }

    @Test
    void findsTheRingWithCurl() throws Exception {
        String script = StockDriver.EXAMPLES.resolve("curl/find-ring.sh").toString();
        assertRing(new ProcessBuilder(
                        script,
                        LocalNode.HOST,
                        Integer.toString(cluster.getEndpoint(0).port()))
                .redirectErrorStream(true)
                .start());
    }

    @Test
    void findsTheRingWithPython() throws Exception {
        assumeTrue(
                isInstalled("python3")
                        && new ProcessBuilder("python3", "-c", "import gremlin_python")
                                        .start()
                                        .waitFor()
                                == 0,
                "needs gremlinpython");
        String script = StockDriver.EXAMPLES.resolve("python/find_ring.py").toString();
        assertRing(new ProcessBuilder("python3", script, LocalNode.HOST, Integer.toString(proxyPort))
                .redirectErrorStream(true)
                .start());
    }

    private static void assertRing(Process example) throws Exception {
        assertThat(StockDriver.readOutput(example))
                .containsSubsequence("ann@example.com", "bob@example.com", "cat@example.com")
                .doesNotContain("dan@example.com");
    }

    @ParameterizedTest
    @EnumSource
    void recordsEachPaymentOnceWhileFrontServersAreKilled(StockDriver driver) throws Exception {
        String buyer = driver.name();
        HttpProbe.of(cluster.getEndpoint(0))
                .query("g.addV().property(id, 'seller').addV().property(id, '" + buyer + "')");
        Process payer = driver.startExample(
                "SendPayments.java", "send-payments.js", LocalNode.HOST, proxyPort, buyer, "seller", PAYMENT_COUNT);
        try {
            // The client is connected to one of the two, so at least one kill interrupts it.
            BufferedReader output = payer.inputReader();
            for (int number = 1; number <= FRONT_COUNT; number++) {
                String marker = "paid " + 20 * number;
                assertThat(output.lines().anyMatch(marker::equals))
                        .as("%s printed '%s'", driver, marker)
                        .isTrue();
                cluster.getCluster().killNode("front" + number);
                cluster.getCluster().startNode("front" + number);
            }
            StockDriver.readOutput(payer);
        } finally {
            payer.destroyForcibly();
        }
        assertThat(HttpProbe.of(cluster.getEndpoint(0))
                        .query(
                                "g.V('seller').inE('paid').values('payment_id').fold().union(count(local), unfold().dedup().count())")
                        .toString())
                .isEqualTo("[%1$d,%1$d]".formatted(PAYMENT_COUNT));
    }

    @ParameterizedTest
    @EnumSource
    void reportsOnlyThePaymentsThatItStored(StockDriver driver) throws Exception {
        HttpProbe http = HttpProbe.of(cluster.getEndpoint(0));
        int buyer = 100 + driver.ordinal();
        Object[] arguments = {LocalNode.HOST, proxyPort, buyer, 1, 1};
        http.query("g.addV().property(id, 1)");

        Process failing = driver.startExample("SendPayments.java", "send-payments.js", arguments);
        assertThat(failing.inputReader().readAllAsString())
                .contains("INVALID_REQUEST:")
                .doesNotContain("paid 0");

        http.query("g.addV().property(id, " + buyer + ")");
        assertThat(StockDriver.readOutput(driver.startExample("SendPayments.java", "send-payments.js", arguments)))
                .contains("paid 0");
        assertThat(http.query("g.V(1).inE('paid').has('created_at', gt(datetime('2020-01-01'))).id()"))
                .hasSize(1);
    }

    @Test
    void keepsATransactionOverSeveralConnectionsThroughAPause() throws Exception {
        NodeAddress stickyAddress = new NodeAddress(LocalNode.HOST, proxyPort + 1);
        try (WebSocketProbe first = new WebSocketProbe(stickyAddress, "test");
                WebSocketProbe second = new WebSocketProbe(stickyAddress, "test")) {
            assertThat(first.submit("session", "g.tx().begin(); g.addV()")).isEqualTo(WebSocketProbe.OK);
            for (LocalNode front : cluster.getCluster().getNodes(NodeRole.FRONT)) {
                ProcessSignals.pauseProcess(front.pid());
            }
            Thread.sleep(Duration.ofSeconds(3));
            for (LocalNode front : cluster.getCluster().getNodes(NodeRole.FRONT)) {
                ProcessSignals.resumeProcess(front.pid());
            }

            assertThat(second.submit("session", "g.tx().commit()")).isEqualTo(WebSocketProbe.OK);
        }
        assertThat(HttpProbe.of(cluster.getEndpoint(0)).query("g.V().count()").toString())
                .isEqualTo("[1]");
    }
}
