package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.DriverErrors.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.verification.cluster.TestCluster;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A query past a limit is refused, and the front server, which has a small heap here, goes on serving. */
@Timeout(120)
@Tag("cluster")
@Tag("large")
class QueryLimitsTest {
    private static final int MAX_CONNECTIONS = 20;

    private static TestCluster cluster;
    private static Client client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        List<String> arguments = List.of("--max-connections=" + MAX_CONNECTIONS, "--query-timeout-ms=100000");
        cluster = TestCluster.start(
                directory,
                new ClusterLayout(
                        1, ClusterShape.of(1, 1, 1), TestCluster.findFreeBasePort(), 2_000L << 20, arguments));
        client = cluster.openDriver(0).connect();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @AfterEach
    void checkThatServerStillServes() {
        assertThat(client.submit("g.V().count()").one().getLong()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '"', textBlock = """
            g.inject('a').repeat(concat(identity())).times(40) => exceeds the limit|memoryBytes
            g.inject(1).repeat(union(identity(), identity()).barrier()).times(40).fold() => memoryBytes
            g.inject(1).repeat(constant(1..1000).unfold()).times(5).path().fold() => memoryBytes
            g.inject(1).repeat(constant(1..1000).unfold()).times(5).path().order() => memoryBytes
            g.withSideEffect('x', 0).inject(1).repeat(union(identity(), identity()).barrier()).times(40).fold() => exceeds the limit
            g.withSideEffect('x', 0).inject(1).repeat(constant(1..1000).unfold()).times(5).path().order() => exceeds the limit|memoryBytes
            g.inject(1).repeat(local(fold())).times(1000) => nests too many|nesting levels
            g.inject(1..50000).unfold().union(addV(), addV(), addV()).count() => 100000
            g.inject('a').repeat(concat(identity())).times(21).as('s').addV().property('k', select('s')) => maxValueBytes
            """)
    void refusesRunawayQuery(String script, String expectedReason) {
        assertRefused(499, () -> client.submit(script).all().join()).containsPattern(expectedReason);
    }

    /** At a cost per write that grows with the vertex, each query takes about a minute. */
    @ParameterizedTest
    @ValueSource(strings = {"select('n').asString(), 1", "set, 'members', select('n').asString()"})
    void writesManyPropertiesOfOneVertex(String propertyArguments) {
        client.submit("g.addV().property(T.id, 1)").all().join();
        client.submit("g.inject(1..60000).unfold().as('n').V(1).property(%s).count()".formatted(propertyArguments))
                .all()
                .join();
        assertThat(client.submit("g.V(1).properties().count()").one().getLong()).isEqualTo(60_000);
        client.submit("g.V(1).drop()").all().join();
    }

    /** A large request is compiled on another thread than the small one that follows it. */
    @Test
    void runsThePipelinedRequestsOfASessionInOrder() throws Exception {
        String largeValue = "x".repeat(500_000);
        try (WebSocketProbe probe = new WebSocketProbe(cluster.getEndpoint(0), "test")) {
            probe.sendRequest("session", "g.tx().begin()");
            for (int id = 0; id < 10; id++) {
                probe.sendRequest(
                        "session", "g.addV().property(id, %d).property('text', '%s').id()".formatted(id, largeValue));
                probe.sendRequest("session", "g.V(%d).id().next()".formatted(id));
            }
            for (int count = 0; count < 21; count++) {
                assertThat(probe.awaitOutcome()).isEqualTo(WebSocketProbe.OK);
            }
            assertThat(probe.submit("session", "g.inject('%s').unknown()".formatted(largeValue)))
                    .startsWith("INVALID_REQUEST:");
        }
    }

    @Test
    void refusesOversizedRequestsByTheirId() throws Exception {
        String script = "g.inject('" + "x".repeat(17 << 20) + "')";
        assertRefused(499, () -> client.submit(script).all().join()).contains("limit of 16777216 bytes");
        assertThat(HttpProbe.of(cluster.getEndpoint(0)).postScript(script).body())
                .contains("limit of 16777216 bytes");
    }

    /** The JavaScript driver would reconnect after a close, and commit the rest. */
    @Test
    void commitsNothingAfterAFirstWriteThatIsTooLargeToRead() throws Exception {
        GraphTraversalSource g = EmptyGraph.instance().traversal();
        try (WebSocketProbe probe = new WebSocketProbe(cluster.getEndpoint(0), "app gremlin-javascript.3.8.1")) {
            assertThat(probe.submit(
                            "oversized", g.addV("x".repeat(33 << 20)).asAdmin().getBytecode()))
                    .contains("INVALID_REQUEST: ", "limit of 16777216 bytes");

            assertThat(probe.submit("oversized", g.addV().asAdmin().getBytecode()))
                    .startsWith("RETRYABLE: ");
            assertThat(probe.submit("oversized", GraphOp.TX_COMMIT.getBytecode()))
                    .startsWith("RETRYABLE: ");
        }
    }

    /** Untyped JSON has no counts, so it writes each repetition in a side effect. */
    @ParameterizedTest
    @ValueSource(strings = {"g", "g.withSideEffect('unused', 0)"})
    @Timeout(60)
    void refusesAResultWhoseRepetitionsExceedTheValueLimit(String source) throws Exception {
        String script =
                source + ".inject(1).repeat(union(identity(), identity()).barrier()).times(40).aggregate('x').cap('x')";

        assertThat(HttpProbe.of(cluster.getEndpoint(0))
                        .postScript(script, "Accept", HttpProbe.PLAIN_JSON)
                        .body())
                .contains("exceeds the limit");
    }

    @Test
    void refusesAScriptThatMultipliesABinding() {
        String script = "g.inject(" + "x,".repeat(100_000) + "x)";
        assertRefused(
                        499,
                        () -> client.submit(script, Map.of("x", Collections.nCopies(100_000, 1)))
                                .all()
                                .join())
                .contains("1000000 values");
    }

    @Test
    void refusesARequestOfMillionsOfTinyValues() throws Exception {
        HttpProbe http = HttpProbe.of(cluster.getEndpoint(0));
        assertThat(http.postScript("g.inject([" + "[],".repeat(5_000_000) + "[]])")
                        .body())
                .contains("1000000 values");
        String body = "{\"gremlin\": \"g.inject(1)\", \"bindings\": {\"x\": [" + "{},".repeat(5_000_000) + "{}]}}";
        assertThat(http.post("/gremlin", body).body()).contains("1000000 values");
    }

    @Test
    void runsOrRefusesAVeryLongChain() throws Exception {
        HttpResponse<String> response =
                HttpProbe.of(cluster.getEndpoint(0)).postScript("g.inject(1)" + ".constant(1)".repeat(15_000));
        assertThat(response.statusCode()).as(response.body()).isIn(200, 400);
    }

    @Test
    void refusesConnectionsPastTheLimit() throws Exception {
        List<Socket> idleSockets = new ArrayList<>();
        try {
            for (int count = 0; count < MAX_CONNECTIONS; count++) {
                idleSockets.add(new Socket(
                        cluster.getEndpoint(0).host(), cluster.getEndpoint(0).port()));
            }
            HttpResponse<String> response = HttpProbe.of(cluster.getEndpoint(0)).postScript("g.V()");
            assertThat(response.statusCode()).isEqualTo(503);
            assertThat(response.headers().firstValue("Retry-After")).contains("1");
            assertThat(response.body()).contains("RETRYABLE: ", "20 connections");
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    @Test
    void endsTheTransactionOfARequestPastTheConnectionLimitAndDoubtsAResentCommit() throws Exception {
        HttpProbe owner = HttpProbe.of(cluster.getEndpoint(0));
        String body = "{\"gremlin\": \"%s\", \"session\": \"%s\"}";
        assertThat(owner.post("/gremlin", body.formatted("g.tx().begin(); g.V().count(); g.tx().commit()", "stored"))
                        .statusCode())
                .isEqualTo(200);
        assertThat(owner.post("/gremlin", body.formatted("g.tx().begin(); g.addV()", "open"))
                        .statusCode())
                .isEqualTo(200);
        List<Socket> idleSockets = new ArrayList<>();
        try {
            for (int count = 0; count < MAX_CONNECTIONS; count++) {
                idleSockets.add(new Socket(
                        cluster.getEndpoint(0).host(), cluster.getEndpoint(0).port()));
            }
            HttpProbe refused = HttpProbe.of(cluster.getEndpoint(0));

            assertThat(refused.post("/gremlin", body.formatted("g.tx().commit()", "stored"))
                            .body())
                    .contains("UNKNOWN_OUTCOME: ", "20 connections");
            assertThat(refused.post("/gremlin", body.formatted("g.addV()", "open"))
                            .body())
                    .contains("RETRYABLE: ", "20 connections");
            assertThat(owner.post("/gremlin", body.formatted("g.tx().commit()", "open"))
                            .statusCode())
                    .isEqualTo(503);
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
            owner.client().close();
        }
    }

    /** Sends {@code script} past the connection limit, with its session in the part of the body that is discarded. */
    private static String postPastConnectionLimit(String sessionId, String script) throws Exception {
        List<Socket> idleSockets = new ArrayList<>();
        try {
            for (int count = 0; count < MAX_CONNECTIONS; count++) {
                idleSockets.add(new Socket(
                        cluster.getEndpoint(0).host(), cluster.getEndpoint(0).port()));
            }
            String padding = " ".repeat(5_000);
            String body =
                    "{\"gremlin\": \"%s\", %s \"session\": \"%s\" %s}".formatted(script, padding, sessionId, padding);
            return HttpProbe.of(cluster.getEndpoint(0)).post("/gremlin", body).body();
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    @Test
    void endsEachTransactionToWhichARefusedBodyMayBelong() throws Exception {
        try (WebSocketProbe pooled = new WebSocketProbe(cluster.getEndpoint(0), "test");
                WebSocketProbe dedicated = new WebSocketProbe(cluster.getEndpoint(0), "app gremlin-go.3.8.1")) {
            assertThat(pooled.submit("pooled", "g.tx().begin(); g.addV()")).isEqualTo(WebSocketProbe.OK);
            assertThat(dedicated.submit("dedicated", "g.tx().begin(); g.V()")).isEqualTo(WebSocketProbe.OK);

            String refusal = postPastConnectionLimit("pooled", "g.addV()");

            assertThat(pooled.submit("pooled", "g.tx().commit()")).startsWith("RETRYABLE: ");
            assertThat(dedicated.submit("dedicated", "g.tx().commit()")).isEqualTo(WebSocketProbe.OK);
            assertThat(refusal).contains("UNKNOWN_OUTCOME: ", "20 connections");
        }
    }

    /** Nothing tells the session's next request from the first of a new session. See docs/limits.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void endsATransactionWhoseFirstRequestIsRefusedBeforeItsSessionIsRead() throws Exception {
        try (WebSocketProbe probe = new WebSocketProbe(cluster.getEndpoint(0), "test")) {
            postPastConnectionLimit("unread", "g.tx().begin(); g.addV()");

            assertThat(probe.submit("unread", "g.tx().commit()")).isNotEqualTo(WebSocketProbe.OK);
        }
    }

    @Test
    void streamsAnEndlessResultToASlowClientAndStopsWhenItLeaves() throws Exception {
        double errorsBefore = readRetryableErrorCount();
        CompletableFuture<String> firstMessage = new CompletableFuture<>();
        WebSocket socket = HttpClient.newHttpClient()
                .newWebSocketBuilder()
                .buildAsync(URI.create("ws://" + cluster.getEndpoint(0) + "/gremlin"), new WebSocket.Listener() {
                    @Override
                    public CompletionStage<?> onText(WebSocket source, CharSequence text, boolean last) {
                        // No further message is requested, so the socket's buffers fill.
                        firstMessage.complete(text.toString());
                        return null;
                    }
                })
                .join();
        String script = "g.inject('" + "x".repeat(1_000) + "').repeat(identity()).emit()";
        socket.sendText(
                HttpProbe.JSON.writeValueAsString(
                        Map.of("requestId", UUID.randomUUID(), "op", "eval", "args", Map.of("gremlin", script))),
                true);
        assertThat(firstMessage.join()).contains("\"code\":206");
        checkThatServerStillServes();
        socket.abort();
        while (readRetryableErrorCount() == errorsBefore) {
            Thread.onSpinWait();
        }
    }

    private static double readRetryableErrorCount() throws Exception {
        URI metrics =
                URI.create("http://" + cluster.getCluster().getNode("front1").toAdminAddress() + "/metrics");
        try (HttpClient scraper = HttpClient.newHttpClient()) {
            String text = scraper.send(HttpRequest.newBuilder(metrics).build(), HttpResponse.BodyHandlers.ofString())
                    .body();
            Matcher count = Pattern.compile("request_errors_total\\{.*RETRYABLE.*} (\\S+)")
                    .matcher(text);
            assertThat(count.find()).isTrue();
            return Double.parseDouble(count.group(1));
        }
    }

    /** The form that the AWS SDK for pandas sends, with an id and 19 other columns. Each row has 25 steps. */
    @ParameterizedTest
    @ValueSource(ints = {50, 799})
    void acceptsALongChainOfUpserts(int rowCount) {
        assertThat(client.submit(createUpsertChain(rowCount) + ".count()").one().getLong())
                .isOne();
        assertThat(client.submit("g.V().has('column19').count()").one().getLong())
                .isEqualTo(rowCount);
        client.submit("g.V().drop()").all().join();
    }

    @Test
    void refusesAChainPastTheLimitOfSteps() {
        assertThatThrownBy(() -> client.submit(createUpsertChain(801)).all().join())
                .hasMessageContaining("limit of 20000 steps");
    }

    private static String createUpsertChain(int rowCount) {
        String properties = IntStream.range(0, 19)
                .mapToObj(column -> ".property('column%d', 'value')".formatted(column + 1))
                .collect(Collectors.joining());
        return IntStream.range(0, rowCount)
                .mapToObj(id -> ".V('r%d').fold().coalesce(unfold(), addV('row').property(T.id, 'r%d'))%s"
                        .formatted(id, id, properties))
                .collect(Collectors.joining("", "g", ""));
    }
}
