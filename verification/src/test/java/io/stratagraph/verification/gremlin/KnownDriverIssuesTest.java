package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test imitates a driver for one of the README's known issues, asserts the right behavior, and fails the build once it passes. */
@Tag("cluster")
@Timeout(120)
class KnownDriverIssuesTest {
    private static final String PYTHON = "NotAvailable Gremlin-Python.3.8.1";

    private static TestCluster cluster;
    private static GraphTraversalSource g;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
        g = cluster.connect(0);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    /** {@code HasNext()} returns whether the first message has results, and reads no status. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void letsHasNextOfGoTellAFailedRequestFromOneWithoutResults() throws Exception {
        try (BlockingWebSocket socket = new BlockingWebSocket(cluster.getEndpoint(0), "app Gremlin-Go.3.8.1")) {
            assertThat(readFirstResults(socket, "g.inject(1).fail()"))
                    .isNotEqualTo(readFirstResults(socket, "g.inject(1).is(2)"));
        }
    }

    /** The driver's next request ends at the first final message that it reads, whatever its id. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void endsNoPythonRequestWithAResponseThatTheNetworkDelayed() throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0))) {
            client.sendScript("g.inject(1)");
            String delayedMessageId = client.readFinalMessageId();

            assertThat(client.sendScript("g.inject(2)")).isEqualTo(delayedMessageId);
        }
    }

    /** The driver frees a session's thread and descriptors only after a readable response to the close. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void letsPythonFreeTheSessionOfAFailedCommit() throws Exception {
        g.addV().property(T.id, "counter").property("n", 0).iterate();
        try (WebSocketProbe probe = new WebSocketProbe(cluster.getEndpoint(0), PYTHON)) {
            probe.submit(
                    "session",
                    g.V("counter").has("n", 0).property("n", 1).asAdmin().getBytecode());
            g.V("counter").property("n", 2).iterate();
            probe.submit("session", GraphOp.TX_COMMIT.getBytecode());

            assertThat(probe.closeSession("session")).startsWith("RETRYABLE: ");
        }
    }

    /** The driver sends a {@code Set} as an empty map. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesASetOfJavaScriptThatIsUnfoldedFromARow() throws Exception {
        List<Map<String, Object>> rows = List.of(Map.of("tags", Map.of()));
        try (WebSocketProbe probe = new WebSocketProbe(cluster.getEndpoint(0), "app Gremlin-Javascript.3.7.4")) {
            assertThat(probe.submit(
                            "rows",
                            g.inject(rows)
                                    .unfold()
                                    .select("tags")
                                    .unfold()
                                    .asAdmin()
                                    .getBytecode()))
                    .startsWith("INVALID_REQUEST: ");
        }
    }

    /** Over GraphBinary, driver 3.8 sends an {@code ArrayBuffer}, a {@code DataView} or a {@code Promise} as an empty map. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesAnArrayBufferOfJavaScript() throws Exception {
        try (WebSocketProbe probe = new WebSocketProbe(cluster.getEndpoint(0), "app Gremlin-Javascript.3.8.2")) {
            assertThat(probe.submit(
                            "digest",
                            g.addV().property("digest", Map.of()).asAdmin().getBytecode()))
                    .startsWith("INVALID_REQUEST: ");
        }
    }

    private static Object readFirstResults(BlockingWebSocket socket, String script) throws Exception {
        socket.sendMessage(WebSocketProbe.encodeRequest("session", script));
        return new GraphBinaryMessageSerializerV1()
                .deserializeResponse(Unpooled.wrappedBuffer(socket.readMessage()))
                .getResult()
                .getData();
    }
}
