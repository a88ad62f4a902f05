package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import io.stratagraph.verification.faults.cluster.ProcessSignals;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Python driver takes the first final message that it reads for the end of its request, whatever the message's id. */
@Tag("cluster")
class AbandonedResponseTest {
    private static final String THREE_MESSAGES = "g.with('batchSize', 1).inject(1, 2, 3)";
    private static final String ENDLESS_READ =
            "g.with('evaluationTimeout', %d).inject(1).repeat(identity()).until(is(2))";

    private static final GraphTraversalSource SOURCE = EmptyGraph.instance().traversal();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void endsNoRequestWithTheResponseThatFollowsAnUndecodableMessage() throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0))) {
            String completeId = client.sendScript(THREE_MESSAGES);
            assertThat(client.readFinalMessageId()).isEqualTo(completeId);

            client.sendScript(THREE_MESSAGES);
            client.readMessage();
            // The driver fails on the second message too, so it reads nothing of this response.
            client.sendScript("g.inject(4)");
            client.readMessage();

            for (int count = 0; count < 3; count++) {
                String requestId = client.sendScript("g.inject(5)");
                assertThat(client.readFinalMessageId()).isEqualTo(requestId);
            }
        }
    }

    @Test
    void endsNoRequestWithTheResponseToOneThatWaitedForAPausedServer() throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0));
                PythonClient observer = new PythonClient(cluster.getEndpoint(0))) {
            for (int count = 0; count < 200; count++) {
                client.sendScript("g.inject(5)");
                client.readFinalMessageId();
            }
            ProcessSignals.pauseProcess(cluster.getCluster().getNode("front1").pid());
            try {
                client.sendScript("g.inject(5)");
                Thread.sleep(1_000);
            } finally {
                ProcessSignals.resumeProcess(
                        cluster.getCluster().getNode("front1").pid());
            }
            observer.sendScript(ENDLESS_READ.formatted(500));
            observer.readFinalMessageId();

            String requestId = client.sendScript("g.inject(5)");
            assertThat(client.readFinalMessageId()).isEqualTo(requestId);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsNoRequestWithAResponseThatWasReadyAfterTheReadTimeout(boolean usesSession) throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0));
                PythonClient observer = new PythonClient(cluster.getEndpoint(0))) {
            if (usesSession) {
                client.useSession();
            }
            client.sendScript(ENDLESS_READ.formatted(200));
            observer.sendScript(ENDLESS_READ.formatted(1_000));
            observer.readFinalMessageId();

            String requestId = client.sendScript("g.inject(5)");
            assertThat(client.readFinalMessageId()).isEqualTo(requestId);
        }
    }

    /** The time before a request is decoded also includes its compilation on another thread, and its login. */
    @Test
    void endsNoRequestWithTheResponseToOneThatWasDecodedAfterTheReadTimeout() throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0));
                PythonClient observer = new PythonClient(cluster.getEndpoint(0))) {
            for (int count = 0; count < 200; count++) {
                client.submitScript("g.inject(5)");
            }
            client.sendScriptSlowly("g.inject(5)", Duration.ofMillis(1_500));
            observer.sendScript(ENDLESS_READ.formatted(500));
            observer.readFinalMessageId();

            String requestId = client.sendScript("g.inject(5)");
            assertThat(client.readFinalMessageId()).isEqualTo(requestId);
        }
    }

    /** Each message restarts the driver's timeout, which could otherwise end between the pong and the final message. */
    @ParameterizedTest
    @ValueSource(strings = {"g.inject(5)", "g.inject(5).is(6)"})
    void sendsAPartialMessageBeforeThePingOfASlowResponse(String script) throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0))) {
            client.submitScript(THREE_MESSAGES);
            client.sendScriptSlowly(script, Duration.ofMillis(1_500));

            assertThat(client.readMessage().statusCode()).isEqualTo(206);
            assertThat(client.readMessage().statusCode()).isEqualTo(204);
        }
    }

    @Test
    void endsNoBytecodeOfATransactionWithAResponseThatWasReadyAfterTheReadTimeout() throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0));
                PythonClient observer = new PythonClient(cluster.getEndpoint(0))) {
            client.useSession();
            client.sendBytecode(SOURCE.with("evaluationTimeout", 200)
                    .inject(1)
                    .repeat(__.identity())
                    .until(__.is(2)));
            observer.sendScript(ENDLESS_READ.formatted(1_000));
            observer.readFinalMessageId();

            String requestId = client.sendBytecode(SOURCE.inject(5));
            assertThat(client.readFinalMessageId()).isEqualTo(requestId);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void completesEachResponseWithAndWithoutAutoping(boolean usesAutoping, boolean usesGraphSon) throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0), usesAutoping, usesGraphSon)) {
            for (int count = 0; count < 10; count++) {
                assertThat(client.submitScript(THREE_MESSAGES)).containsExactly(1, 2, 3);
                assertThat(client.submitScript("g.inject(4)")).containsExactly(4);
                assertThat(client.submitScript("g.inject(4).is(5)")).isEmpty();
            }
            assertThatThrownBy(() -> client.submitScript(ENDLESS_READ.formatted(100)))
                    .hasMessage("596: RETRYABLE: the request did not finish within evaluationTimeout=100 ms");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, '596: RETRYABLE: the request'", "true, 'KeyError: RETRYABLE: the request'"})
    void reportsASlowFirstErrorWithoutAutoping(boolean usesGraphSon, String expectedPrefix) throws Exception {
        try (PythonClient client = new PythonClient(cluster.getEndpoint(0), false, usesGraphSon)) {
            assertThatThrownBy(() -> client.submitScript(ENDLESS_READ.formatted(100)))
                    .hasMessageStartingWith(expectedPrefix);
            assertThat(client.submitScript("g.inject(4)")).containsExactly(4);
        }
    }
}
