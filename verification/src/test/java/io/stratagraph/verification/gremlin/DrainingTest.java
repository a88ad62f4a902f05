package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Transactions that are open when their front server gets SIGTERM. */
@Tag("cluster")
@Timeout(180)
class DrainingTest {
    @Test
    void servesEveryRequestOfAnOpenTransactionAndTheCloseOfItsSession(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(
                        directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
                WebSocketProbe javaScript = new WebSocketProbe(cluster.getEndpoint(0), "Node.js/22");
                WebSocketProbe idle = new WebSocketProbe(cluster.getEndpoint(0), "Node.js/22");
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.applySchema("change_feed: {retention: 1h}");
            HttpProbe http = HttpProbe.of(cluster.getEndpoint(0));
            assertThat(postScript(http, "g.tx().begin(); g.addV().iterate(); g.tx().commit()"))
                    .isEqualTo(200);
            assertThat(postScript(http, "g.tx().begin(); g.addV()")).isEqualTo(200);
            assertThat(javaScript.submit("socket", "g.tx().begin(); g.addV()")).isEqualTo(WebSocketProbe.OK);

            HttpProbe feedReader = HttpProbe.of(cluster.getEndpoint(0));
            // Opens the connection, which the next request uses even if the port has closed.
            assertThat(feedReader.get("/changes").statusCode()).isEqualTo(200);
            Future<Integer> feedStatus = threads.submit(
                    () -> feedReader.get("/changes?labels=absent&wait=10").statusCode());

            Future<?> stopped = threads.submit(() -> {
                cluster.getCluster().stopNode("front1");
                return null;
            });
            assertThat(idle.awaitOutcome()).isEqualTo("closed");

            assertThat(javaScript.submit("socket", GraphOp.TX_COMMIT.getBytecode()))
                    .isEqualTo(WebSocketProbe.OK);
            assertThat(postScript(http, "g.addV()")).isEqualTo(200);
            assertThat(postScript(http, "g.tx().commit()")).isEqualTo(200);
            // Longer than the silence after which a draining WebSocket without a session closes.
            Thread.sleep(100);
            assertThat(javaScript.closeSession("socket")).isEqualTo(WebSocketProbe.OK);
            stopped.get();
            assertThat(feedStatus.get()).isIn(200, 503);
        }
    }

    private static int postScript(HttpProbe http, String script) throws Exception {
        return http.post("/gremlin", HttpProbe.JSON.writeValueAsString(Map.of("gremlin", script, "session", "http")))
                .statusCode();
    }
}
