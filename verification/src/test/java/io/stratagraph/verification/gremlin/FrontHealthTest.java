package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.ClusterFile;
import io.stratagraph.verification.cluster.TestCluster;
import java.net.ConnectException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What clients and load balancers see of a front server that has lost its storage, or is stopping. */
@Tag("cluster")
@Timeout(90)
class FrontHealthTest {
    private TestCluster cluster;
    private HttpProbe http;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
        http = HttpProbe.of(cluster.getEndpoint(0));
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void reportsThatItReachesNoStorageAndRespondsAtTheDeadline() throws Exception {
        cluster.getCluster().killNode("storage1");

        assertThat(http.postScript("g.with('evaluationTimeout', 100).addV()").body())
                .contains("RETRYABLE: the request did not finish within evaluationTimeout=100 ms");
        assertThat(waitForHealth(503)).contains("no snapshot from the storage nodes");
        cluster.getCluster().startNode("storage1");
        assertThat(waitForHealth(200)).contains("ready");
    }

    @Test
    void failsNoHttpRequestAndFinishesAnOpenTransactionAfterSigterm() throws Exception {
        try (WebSocketProbe session = new WebSocketProbe(cluster.getEndpoint(0), "test");
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(session.submit("session", "g.tx().begin(); g.addV()")).isEqualTo(WebSocketProbe.OK);
            Future<Integer> writeCount = threads.submit(this::writeUntilThePortCloses);
            Future<?> stopped = threads.submit(() -> {
                cluster.getCluster().stopNode("front1");
                return null;
            });

            int expectedCount = writeCount.get() + 1;
            assertThat(waitForHealth(503)).contains("stopping");
            assertThat(session.submit("other", "g.addV()")).isEqualTo("RETRYABLE: the front server is stopping");
            assertThat(session.submit("session", "g.tx().commit()")).isEqualTo(WebSocketProbe.OK);

            stopped.get();
            cluster.getCluster().startNode("front1");
            assertThat(http.query("g.V().count()").get(0).asInt()).isEqualTo(expectedCount);
        }
    }

    /** A driver that spreads a session over its pool can send a commit on a connection that the server has just closed. */
    @Test
    void runsNoRequestThatArrivesAfterTheDrainingClose() throws Exception {
        try (WebSocketProbe session = new WebSocketProbe(cluster.getEndpoint(0), "test");
                WebSocketProbe idle = new WebSocketProbe(cluster.getEndpoint(0), "test");
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(session.submit("session", "g.tx().begin(); g.addV()")).isEqualTo(WebSocketProbe.OK);
            Future<?> stopped = threads.submit(() -> {
                cluster.getCluster().stopNode("front1");
                return null;
            });

            assertThat(idle.submitAfterClose("session", "g.tx().commit()")).isEqualTo(1001);
            // The request may as well be the resend of a stored commit.
            assertThat(idle.getCloseReason()).startsWith("UNKNOWN_OUTCOME: ");

            stopped.get();
            cluster.getCluster().startNode("front1");
            assertThat(http.query("g.V().count()").get(0).asInt()).isZero();
        }
    }

    @Test
    void warmsUpAndStoresNothing() throws Exception {
        http.query("g.inject(1..2000).unfold().addV('account').as('v').addE('paid').to('v').count()");
        Path directory = cluster.getCluster().getDirectory();
        cluster.close();

        cluster = TestCluster.restartWithOption(directory, "--warm-up=6");

        for (String name : List.of("front1", "storage1")) {
            while (!Files.readString(directory.resolve("logs/" + name + ".log")).contains("Warmed up with")) {
                Thread.sleep(50);
            }
        }
        for (String name : List.of("front1", "storage1", "index1")) {
            assertThat(Files.readString(directory.resolve("logs/" + name + ".log")))
                    .contains("Warmed up with")
                    .doesNotContain("warm-up-storage");
            assertThat(directory.resolve(name).resolve("warm-up")).doesNotExist();
        }
        assertThat(http.query(
                        "g.V().union(count(), outE().count(), properties().count(), outE().properties().count())"))
                .hasToString("[2000,2000,0,0]");
    }

    @Test
    void takesNoClientsDuringItsWarmUpIfAnotherFrontServerIsReady() throws Exception {
        Path directory = cluster.getCluster().getDirectory();
        while (!cluster.runSuccessfully("cluster", "status").matches("(?s).*front1 +front +\\S+ +ready.*")) {
            Thread.sleep(50);
        }
        ClusterFile.update(
                directory, file -> file.withSettings(file.toSettings().mergeArguments(List.of("--warm-up=6"))));

        cluster.getCluster().addNode(NodeRole.FRONT);

        assertThat(directory.resolve("logs/front2.log"))
                .content()
                .contains("Warmed up with")
                .doesNotContain("Taking clients");
    }

    @Test
    void takesClientsDuringItsWarmUpIfItIsTheOnlyFrontServer() throws Exception {
        Path directory = cluster.getCluster().getDirectory();
        ClusterFile.update(
                directory, file -> file.withSettings(file.toSettings().mergeArguments(List.of("--warm-up=300"))));
        cluster.getCluster().killNode("front1");

        cluster.getCluster().startNode("front1");

        assertThat(directory.resolve("logs/front1.log"))
                .content()
                .contains("Taking clients during the warm-up")
                .doesNotContain("Warmed up with");
        assertThat(http.query("g.V().count()").toString()).isEqualTo("[0]");
    }

    private String waitForHealth(int expectedStatus) throws Exception {
        HttpProbe admin = HttpProbe.of(cluster.getCluster().getNode("front1").toAdminAddress());
        HttpResponse<String> response = admin.get("/health");
        while (response.statusCode() != expectedStatus) {
            Thread.sleep(50);
            response = admin.get("/health");
        }
        return response.body();
    }

    private int writeUntilThePortCloses() throws Exception {
        for (int count = 0; ; count++) {
            try {
                http.query("g.addV()");
            } catch (ConnectException e) {
                return count;
            }
        }
    }
}
