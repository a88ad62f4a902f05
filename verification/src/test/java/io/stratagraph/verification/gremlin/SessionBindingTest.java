package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.WebSocketProbe.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Requests of a session that are delayed or resent on another connection, to the same or another front server. */
@Tag("cluster")
class SessionBindingTest {
    private static final String BEGIN = "g.tx().begin()";
    private static final String COMMIT = "g.tx().commit()";
    private static final String ROLLBACK = "g.tx().rollback()";

    private static TestCluster cluster;
    private static GraphTraversalSource g;

    private final String sessionId = UUID.randomUUID().toString();
    private final List<WebSocketProbe> probes = new ArrayList<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(2, 1, 1, 1, TestCluster.findFreeBasePort()));
        g = cluster.connect(0);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @AfterEach
    void closeProbes() {
        probes.forEach(WebSocketProbe::close);
    }

    private WebSocketProbe openProbe(int frontIndex) {
        probes.add(new WebSocketProbe(cluster.getEndpoint(frontIndex), "app gremlin-dotnet.3.8.1"));
        return probes.getLast();
    }

    private String createScript(int number) {
        return "g.addV('%s').property('number', %d).iterate()".formatted(sessionId, number);
    }

    private Object createBytecode(int number) {
        return g.addV(sessionId).property("number", number).asAdmin().getBytecode();
    }

    private void submitAll(WebSocketProbe probe, Object... requests) throws Exception {
        for (Object request : requests) {
            assertThat(probe.submit(sessionId, request)).as("%s", request).isEqualTo(OK);
        }
    }

    private List<Object> readWrittenNumbers() {
        return g.V().hasLabel(sessionId).values("number").toList();
    }

    @CartesianTest
    void keepsALateRequestOutOfTheNextTransaction(
            @Values(ints = {0, 1}) int frontIndex,
            @Values(strings = {COMMIT, ROLLBACK}) String firstEnd,
            @Values(strings = {"script", "bytecode", "begin", "commit", "bytecode commit", "rollback"}) String kind)
            throws Exception {
        WebSocketProbe owner = openProbe(0);
        submitAll(owner, BEGIN, firstEnd, BEGIN, createScript(1));
        Object late = switch (kind) {
            case "script" -> createScript(2);
            case "bytecode" -> createBytecode(2);
            case "begin" -> BEGIN + ";" + createScript(2) + ";" + COMMIT;
            case "commit" -> COMMIT;
            case "bytecode commit" -> GraphOp.TX_COMMIT.getBytecode();
            default -> ROLLBACK;
        };

        assertThat(openProbe(frontIndex).submit(sessionId, late).equals(OK)).isEqualTo(kind.equals("rollback"));

        assertThat(owner.submit(sessionId, createScript(3))).startsWith("RETRYABLE: ");
        assertThat(owner.submit(sessionId, COMMIT))
                .matches(firstEnd.equals(COMMIT) ? "(RETRYABLE|UNKNOWN_OUTCOME): .*" : "RETRYABLE: .*");
        assertThat(readWrittenNumbers()).isEmpty();
        submitAll(owner, ROLLBACK, BEGIN, createScript(4), COMMIT);
        assertThat(readWrittenNumbers()).containsExactly(4);
    }

    @Test
    void keepsAScriptDelayedOnAThirdConnectionOutOfTheRetriedTransaction() throws Exception {
        WebSocketProbe first = openProbe(0);
        submitAll(first, BEGIN, createScript(1), ROLLBACK, BEGIN);
        openProbe(0).submit(sessionId, createScript(2));
        submitAll(first, ROLLBACK, BEGIN);
        openProbe(0).submit(sessionId, createScript(3));
        first.submit(sessionId, COMMIT);

        assertThat(readWrittenNumbers()).isEmpty();
    }

    /** The .NET driver keeps its session after a rollback, which here overtakes the whole first write. */
    @Test
    void commitsNoBytecodeOfDotNetThatTheNetworkDelayedPastItsRollback() throws Exception {
        WebSocketProbe first = openProbe(0);
        submitAll(first, GraphOp.TX_ROLLBACK.getBytecode());
        openProbe(0).submit(sessionId, createBytecode(1));

        assertThat(first.submit(sessionId, GraphOp.TX_COMMIT.getBytecode())).startsWith("RETRYABLE: ");
        assertThat(readWrittenNumbers()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void admitsAnotherConnectionOnlyAfterItsRollback(int frontIndex) throws Exception {
        WebSocketProbe first = openProbe(0);
        WebSocketProbe second = openProbe(frontIndex);
        submitAll(first, BEGIN, createScript(1), ROLLBACK, createScript(2));

        for (int count = 0; count < 2; count++) {
            assertThat(second.submit(sessionId, createScript(3)))
                    .startsWith("RETRYABLE: ")
                    .contains("another connection");
        }
        submitAll(first, createScript(4), COMMIT);
        submitAll(second, ROLLBACK, createScript(5), createBytecode(6), COMMIT, createBytecode(7), COMMIT);
        assertThat(first.submit(sessionId, createScript(8))).startsWith("RETRYABLE: ");
        assertThat(readWrittenNumbers()).containsExactlyInAnyOrder(2, 4, 5, 6, 7);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replacesNoFailedTransactionAtABegin(int frontIndex) throws Exception {
        submitAll(openProbe(0), BEGIN + ";" + createScript(1));
        assertThat(openProbe(1).submit(sessionId, createScript(2))).startsWith("RETRYABLE: ");
        WebSocketProbe reconnected = openProbe(frontIndex);

        for (int count = 0; count < 2; count++) {
            assertThat(reconnected.submit(sessionId, BEGIN + ";" + createScript(3)))
                    .startsWith("RETRYABLE: ");
        }
        assertThat(reconnected.submit(sessionId, COMMIT)).startsWith("RETRYABLE: ");
        assertThat(readWrittenNumbers()).isEmpty();
    }

    @CartesianTest
    void reportsNoResendOfAStoredCommitAsRetryable(
            @Values(ints = {0, 1}) int frontIndex, @Values(booleans = {false, true}) boolean failsAReadFirst)
            throws Exception {
        submitAll(openProbe(0), BEGIN, createScript(1), COMMIT);
        WebSocketProbe reconnected = openProbe(frontIndex);
        if (failsAReadFirst) {
            reconnected.submit(sessionId, g.V().pageRank().asAdmin().getBytecode());
            reconnected.submit(sessionId, g.inject(1).asAdmin().getBytecode());
        }

        for (Object commit : List.of(COMMIT, GraphOp.TX_COMMIT.getBytecode(), createScript(1) + ";" + COMMIT)) {
            assertThat(reconnected.submit(sessionId, commit)).doesNotStartWith("RETRYABLE: ");
        }
        assertThat(readWrittenNumbers()).containsExactly(1);
    }

    /** The commit is large, so that its resend is queued behind it when the first connection closes. */
    @Test
    void reportsAQueuedResendAsRetryableOnlyIfNothingIsStored() throws Exception {
        WebSocketProbe first = openProbe(0);
        WebSocketProbe second = openProbe(0);
        submitAll(first, BEGIN, createScript(1), "g.addV().repeat(addV()).times(20000).count()");
        first.sendRequest(sessionId, COMMIT);
        // A request of another session shows that the server has read the commit.
        first.sendRequest(sessionId + "other", "g.inject(1)");
        first.awaitOutcome();
        second.sendRequest(sessionId, COMMIT);
        assertThat(second.submit(sessionId + "other", "g.inject(1)")).doesNotStartWith("INVALID_REQUEST: ");
        first.close();

        String outcome = second.awaitOutcome();

        assertThat(outcome.startsWith("RETRYABLE: ") && !readWrittenNumbers().isEmpty())
                .as(outcome)
                .isFalse();
    }

    @Test
    void reportsAConflictInALaterTransactionAsRetryable() throws Exception {
        Object counter = g.addV().property("n", 0).id().next();
        WebSocketProbe probe = openProbe(0);
        submitAll(probe, createBytecode(1), COMMIT);
        submitAll(probe, g.V(counter).has("n", 0).property("n", 1).asAdmin().getBytecode());
        g.V(counter).property("n", 2).iterate();

        assertThat(probe.submit(sessionId, COMMIT)).startsWith("RETRYABLE: ");
        assertThat(probe.submit(sessionId, COMMIT)).startsWith("RETRYABLE: ");
    }

    /** Such a driver has reconnected, so a request may have failed at another front server. */
    @CartesianTest
    void commitsNothingOnASecondConnectionOfADriverThatUsesOne(
            @Values(strings = {"java", "javascript", "go"}) String language) throws Exception {
        try (WebSocketProbe first = new WebSocketProbe(cluster.getEndpoint(0), "gremlin-" + language + ".3.8.1");
                WebSocketProbe second = new WebSocketProbe(cluster.getEndpoint(0), "gremlin-" + language + ".3.8.1")) {
            submitAll(first, createBytecode(1));

            assertThat(second.submit(sessionId, GraphOp.TX_COMMIT.getBytecode()))
                    .startsWith("RETRYABLE: ");
            assertThat(first.submit(sessionId, COMMIT)).startsWith("RETRYABLE: ");
            assertThat(readWrittenNumbers()).isEmpty();
            submitAll(second, ROLLBACK, createBytecode(2), COMMIT);
            assertThat(readWrittenNumbers()).containsExactly(2);
        }
    }

    /** The connection of the second request breaks before its session arrives, so no front server can record the failure. See docs/limits.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void commitsNothingOverHttpAfterARequestWasLostAtAnotherFrontServer() throws Exception {
        HttpProbe owner = HttpProbe.of(cluster.getEndpoint(0));
        String body = "{\"gremlin\": \"%s\", \"session\": \"%s\"}";
        owner.post("/gremlin", body.formatted(BEGIN + ";" + createScript(1), sessionId));
        try (Socket socket =
                new Socket(cluster.getEndpoint(1).host(), cluster.getEndpoint(1).port())) {
            String lost = body.formatted(createScript(2), sessionId);
            String request = "POST /gremlin HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted(lost.length(), lost);
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8), 0, request.length() / 2);
        }

        owner.post("/gremlin", body.formatted(COMMIT, sessionId));

        assertThat(readWrittenNumbers()).isEmpty();
    }
}
