package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.DriverErrors.assertRefused;
import static org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource.traversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.verification.cluster.TestCluster;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.driver.Channelizer;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.RequestOptions;
import org.apache.tinkerpop.gremlin.driver.Result;
import org.apache.tinkerpop.gremlin.driver.remote.DriverRemoteConnection;
import org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.Bindings;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.Serializers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Gremlin port as drivers and curl use it. */
@Tag("cluster")
class ProtocolTest {
    private static TestCluster cluster;
    private static GraphTraversalSource g;
    private static Client client;
    private static HttpProbe http;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema("""
                indexes:
                  - {label: account, property: email, type: string, unique: true}
                  - {label: account, property: score, type: long}
                  - {label: device, property: ip, type: ip}
                  - {label: transfer, property: reference, type: string, unique: true}
                """);
        g = cluster.connect(0);
        client = cluster.openDriver(0).connect();
        http = HttpProbe.of(cluster.getEndpoint(0));
        g.addV("account")
                .property(T.id, "ann")
                .property("email", "ann@example.com")
                .property("score", 1L)
                .iterate();
        g.addV("device")
                .property(T.id, "phone")
                .property("ip", "192.0.2.7")
                .addE("used_by")
                .to(__.V("ann"))
                .iterate();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void templateOfAnHttpScriptServesOtherLiterals() throws Exception {
        String script = "g.addV('note').property(T.id, 'note-%d').property('rank', %d).values('rank')";
        double startCount = cluster.countTemplateRequests();
        for (int index = 1_000; index < 1_400; index++) {
            assertThat(http.postScript(script.formatted(index, -index)).body()).contains("-" + index + "}");
        }

        assertThat(cluster.countTemplateRequests()).isGreaterThan(startCount);
        assertThat(g.V("note-1399").values("rank").toList()).containsExactly(-1399);
        assertThat(http.postScript(script.formatted(1_400, 1), "Idempotency-Key", "a")
                        .body())
                .contains("has no effect");
        g.V().hasLabel("note").drop().iterate();
    }

    private static Cluster.Builder buildDriver() {
        NodeAddress endpoint = cluster.getEndpoint(0);
        return Cluster.build(endpoint.host()).port(endpoint.port());
    }

    private static List<Object> submitScript(String script) {
        return client.submit(script).all().join().stream()
                .map(Result::getObject)
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"GRAPHBINARY_V1, false", "GRAPHSON_V3, false", "GRAPHBINARY_V1, true", "GRAPHSON_V3, true"})
    void storesValuesAndReturnsElements(Serializers serializer, boolean overHttp) throws Exception {
        Cluster driver = buildDriver()
                .serializer(serializer)
                .channelizer(overHttp ? Channelizer.HttpChannelizer.class : Channelizer.WebSocketChannelizer.class)
                .create();
        try (GraphTraversalSource remote = traversal().with(DriverRemoteConnection.using(driver, "g"))) {
            List<Object> values = List.of(
                    1,
                    2L,
                    0.5,
                    1.5f,
                    "é",
                    true,
                    UUID.randomUUID(),
                    OffsetDateTime.parse("2024-01-02T03:04:05+01:00"),
                    Set.of(1),
                    Map.of("k", List.of(1)));
            Vertex vertex = remote.addV("values").property("all", values).next();
            assertThat(remote.V(vertex).values("all").next()).isEqualTo(values);
            Edge edge =
                    remote.V(Bindings.instance().of("start", "phone")).outE().next();
            assertThat(remote.E(edge.id()).inV().next().<String>value("email")).isEqualTo("ann@example.com");
            assertThat(remote.V("missing").toList()).isEmpty();
        } finally {
            driver.close();
        }
    }

    @Test
    void sendsStringsToGremlinConsole() {
        GraphBinaryMessageSerializerV1 serializer = new GraphBinaryMessageSerializerV1();
        serializer.configure(Map.of("serializeResultToString", true), Map.of());
        Cluster driver = buildDriver().serializer(serializer).create();
        try {
            assertThat(driver.connect().submit("g.V('ann')").one().getObject()).isEqualTo("v[ann]");
        } finally {
            driver.close();
        }
    }

    @Test
    void evaluatesScriptsWithBindingsAndTerminalMethods() {
        assertThat(client.submit("g.V(id).values(key)", Map.of("id", "ann", "key", "score"))
                        .one()
                        .getLong())
                .isOne();
        assertThat(submitScript("''")).containsExactly("");
        assertThat(submitScript("g.inject(1, 1, 2).barrier()")).containsExactly(1, 1, 2);
        assertThat(submitScript("g.inject(1, 2, 3).next(2)")).containsExactly(1, 2);
        assertThat(submitScript("g.V('missing').hasNext()")).containsExactly(false);
        assertThat(
                        submitScript(
                                "g.addV().property(id, 's').iterate(); g.addE('self').from(g.V('s').next()).to(V('s')).label()"))
                .containsExactly("self");
    }

    @Test
    void appliesNothingOfAScriptThatFails() {
        assertRefused(595, () -> submitScript("g.addV().property(id, 'lost').iterate(); g.inject(1).fail('stop')"))
                .isEqualTo("INVALID_REQUEST: stop");
        assertThat(g.V("lost").hasNext()).isFalse();
    }

    @Test
    void honorsRequestOptions() {
        assertThat(g.with("materializeProperties", "tokens").V("ann").next().keys())
                .isEmpty();
        assertThat(g.V("ann").next().keys()).containsExactlyInAnyOrder("email", "score");
        assertThat(client.submit(
                                "g.inject(1..5000).unfold()",
                                RequestOptions.build().batchSize(7).create())
                        .all()
                        .join())
                .hasSize(5_000);
        assertRefused(499, () -> client.alias("other").submit("g.V()").all().join())
                .contains("only traversal source");
        assertRefused(
                        596,
                        () -> g.with("evaluationTimeout", 50L)
                                .inject(0)
                                .repeat(__.identity())
                                .iterate())
                .startsWith("RETRYABLE: ")
                .contains("evaluationTimeout=50");
    }

    @Test
    void appliesAWriteOncePerIdempotencyKeyAcrossFrontServers() throws Exception {
        String script = "g.with('idempotencyKey', 'payment-1').V('ann').addE('paid').to(V('ann')).id()";
        Object firstId = submitScript(script).getFirst();
        assertThat(HttpProbe.of(cluster.getEndpoint(1)).query(script).get(0).asText())
                .isEqualTo(firstId);
        assertThat(g.V("ann").outE("paid").count().next()).isOne();
    }

    @Test
    void matchesAResendInEveryFormatAndRefusesAnotherWrite() throws Exception {
        Function<GraphTraversalSource, Object> write = source -> source.with("idempotencyKey", "order-1")
                .mergeV(Map.of(T.label, "order", "number", 1))
                .has("number", P.between(0, 5).or(P.not(P.within(8, 9))))
                .addV("receipt")
                .property("amount", 19.99f)
                .property("at", OffsetDateTime.parse("2025-01-01T01:00:00+01:00"))
                .id()
                .next();
        Object receiptId = write.apply(g);

        Cluster graphSon = buildDriver().serializer(Serializers.GRAPHSON_V3).create();
        try {
            assertThat(write.apply(
                            AnonymousTraversalSource.traversal().with(DriverRemoteConnection.using(graphSon, "g"))))
                    .isEqualTo(receiptId);
        } finally {
            graphSon.close();
        }
        String script = "g.with('idempotencyKey', 'order-1').mergeV(['number': 1, (T.label): 'order'])"
                + ".has('number', between(0, 5).or(not(within(8, 9)))).addV('receipt').property('amount', 19.99)"
                + ".property('at', datetime('2025-01-01T00:00:00Z')).id()";
        assertThat(http.query(script).get(0).asText()).isEqualTo(receiptId.toString());

        assertRefused(499, () -> submitScript(script.replace("19.99", "29.99")))
                .startsWith("INVALID_REQUEST: The idempotencyKey was already used for a different write");
        assertRefused(499, () -> submitScript(script.replace("idempotencyKey", "idempotencykey")))
                .contains("the nearest is 'idempotencyKey'");
        assertThat(g.V().hasLabel("receipt").count().next()).isOne();
    }

    @Test
    void refusesAnEdgeThatAUniqueIndexWouldLeaveUnchecked() {
        String script = "g.addV('bank').addE('transfer').to(addV('bank')).property('reference', 'r1')";

        assertRefused(499, () -> submitScript(script))
                .contains("index=transfer.reference", "Unique indexes cover only vertices");
        assertThat(submitScript(script.replace("'reference'", "'note'"))).hasSize(1);

        g.addV("transfer").iterate();
        assertThat(submitScript(script)).hasSize(1);
    }

    @Test
    void refusesAnIdempotencyKeyOutsideTheBody() throws Exception {
        String body = "{\"gremlin\": \"g.addV('unprotected')\"}";

        assertThat(http.post("/gremlin?idempotencyKey=k", body).statusCode()).isEqualTo(400);
        assertThat(http.post("/gremlin", body, "Idempotency-Key", "k").body())
                .contains("INVALID_REQUEST", "in the body");
        assertThat(g.V().hasLabel("unprotected").hasNext()).isFalse();
    }

    @Test
    void searchesByService() {
        assertThat(submitScript("g.call('search', ['label': 'device', 'property': 'ip', 'cidr': '192.0.2.0/25']).id()"))
                .containsExactly("phone");
    }

    @Test
    void searchServiceReadsOnlyUpToItsLimit() {
        for (int host = 0; host < 40; host++) {
            g.addV("device").property("ip", "198.51.100." + host).iterate();
        }
        String search = "g.call('search', ['label': 'device', 'property': 'ip', 'cidr': '198.51.100.0/26'])";
        TraversalMetrics profile = (TraversalMetrics)
                submitScript(search + ".limit(2).id().profile()").getFirst();
        submitScript(search + ".drop()");
        assertThat((Long) profile.getMetrics("storage").getAnnotation("workUnits"))
                .isLessThan(20);
    }

    @Test
    void explainsIndexAndPushdown() {
        assertThat(submitScript(
                                "g.V().has('account', 'score', gt(0)).outE('paid').has('amount', gt(5)).limit(3).explain()")
                        .getFirst()
                        .toString())
                .contains("account.score", "label paid, amount gt, limit 3");
        assertThat(g.V().has("account", "email", "ann@example.com")
                        .in()
                        .profile()
                        .next()
                        .toString())
                .contains("unique claim", "roundTrips");
    }

    @Test
    void logsSlowQueriesWithoutValues() throws Exception {
        assertRefused(
                596,
                () -> submitScript("g.with('evaluationTimeout', 1100).inject('a' , 'secret-value').concat('"
                        + "a".repeat(80) + "!').is(regex('(.*a){30}$'))"));
        submitScript("''");
        assertThat(Files.readString(cluster.getCluster().getDirectory().resolve("logs/front1.log")))
                .contains("g.inject(?,?).concat(?).is(regex(?))")
                .doesNotContain("secret-value");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '"', textBlock = """
            g.addV('account').property('email', 'ann@example.com') => 409 => CONSTRAINT_VIOLATION
            g.addV().property(id, 'ann') => 409 => CONSTRAINT_VIOLATION
            g.addV('account').property('score', 'high') => 400 => INVALID_REQUEST
            g.V().frobnicate() => 400 => INVALID_REQUEST
            g.inject(1).out() => 400 => INVALID_REQUEST
            g.with('evaluationTimeout', 20).inject(1).repeat(identity()) => 503 => RETRYABLE
            """)
    void mapsErrorClassesToHttpStatuses(String script, int expectedStatus, String expectedClass) throws Exception {
        HttpResponse<String> response = http.postScript(script);
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(HttpProbe.JSON.readTree(response.body()).get("message").asText())
                .startsWith(expectedClass + ": ");
    }

    /** JSON can carry half of a surrogate pair, which UTF-8 cannot store. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.addV('account').property('email', x)",
                "g.addV().property('k', [x])",
                "g.addV().property(x, 1)",
                "g.addV(x)",
                "g.addV().property(id, x)",
                "g.V().has('k', x)"
            })
    void refusesAStringThatIsCutInsideACharacter(String script) throws Exception {
        String body = "{\"gremlin\": \"%s\", \"bindings\": {\"x\": \"%s\"}}";
        assertThat(http.post("/gremlin", body.formatted(script, "a\\ud83d")).body())
                .contains("INVALID_REQUEST: ", "unpaired UTF-16 surrogate at index=1");
        assertThat(http.post("/gremlin", body.formatted(script, "a\\ud83d\\ude00"))
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void refusesAnOperatorCommandOfAnotherProtocolVersion() throws Exception {
        assertThat(http.post("/admin/status", "", "Stratagraph-Admin-Version", "1")
                        .body())
                .contains("protocolVersion=1, and the server 2");
        assertThat(http.post("/admin/status", "", "Stratagraph-Admin-Version", "2-x")
                        .body())
                .contains("protocolVersion=2-x");
        assertThat(http.post("/admin/status", "", "Stratagraph-Admin-Version", "1-3")
                        .body())
                .contains("metadata_leader");
    }

    @Test
    void servesTypedAndPlainJson() throws Exception {
        assertThat(http.query("g.V('ann').elementMap('score')").toString())
                .isEqualTo("[{\"id\":\"ann\",\"label\":\"account\",\"score\":1}]");
        assertThat(http.post("/gremlin", "{\"gremlin\": \"g.inject(x)\", \"bindings\": {\"x\": 7}}")
                        .body())
                .contains("{\"@type\":\"g:Int32\",\"@value\":7}");
        assertThat(http.post("/gremlin", "not json").statusCode()).isEqualTo(400);
    }

    @Test
    void refusesRequestsFromWebPages() throws Exception {
        String own = "Host: " + cluster.getEndpoint(0) + "\r\n";
        String upgrade =
                "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAA\r\n";
        assertThat(sendRaw("POST /gremlin", own + "Origin: http://localhost:3000\r\n"))
                .contains(" 403 ");
        assertThat(sendRaw("POST /admin/status", own + "Origin: null\r\n")).contains(" 403 ");
        assertThat(sendRaw("GET /gremlin", own + upgrade + "Origin: https://page.example\r\n"))
                .contains(" 403 ");
        assertThat(sendRaw("POST /gremlin", "Host: rebound.example\r\nOrigin: http://rebound.example\r\n"))
                .contains(" 403 ");
        assertThat(sendRaw("GET /gremlin?gremlin=g.V().drop()", own)).contains(" 405 ");
        assertThat(sendRaw("GET /gremlin", own + upgrade + "Sec-WebSocket-Extensions: permessage-deflate\r\n"))
                .contains(" 101 ")
                .doesNotContain("deflate");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Expect: 100-continue\r\n"})
    void namesTheLimitOfAnOversizedHttpBody(String expectHeader) throws Exception {
        assertThat(sendRaw("POST /gremlin", expectHeader + "Content-Length: 100000000\r\n"))
                .contains(" 413 ", "INVALID_REQUEST: the body is too large");
    }

    @Test
    @Timeout(60)
    void sendsTheHttpDriverAnErrorThatItReads() {
        Cluster driver = Cluster.build(cluster.getEndpoint(0).host())
                .port(cluster.getEndpoint(0).port())
                .channelizer(Channelizer.HttpChannelizer.class)
                .create();
        try {
            assertRefused(
                            500,
                            () -> driver.connect()
                                    .submit("g.inject(1).fail('expected')")
                                    .all()
                                    .join())
                    .isEqualTo("INVALID_REQUEST: expected");
        } finally {
            driver.close();
        }
    }

    /** Returns the start of the response. */
    private static String sendRaw(String requestLine, String headers) throws Exception {
        try (Socket socket =
                new Socket(cluster.getEndpoint(0).host(), cluster.getEndpoint(0).port())) {
            socket.getOutputStream()
                    .write((requestLine + " HTTP/1.1\r\n" + headers + "\r\n").getBytes(StandardCharsets.UTF_8));
            byte[] response = new byte[4_096];
            return new String(response, 0, socket.getInputStream().read(response), StandardCharsets.UTF_8);
        }
    }

    @Test
    void listsAndCancelsAQueryByCommand() throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<TestCluster.CommandResult> query =
                    threads.submit(() -> cluster.runCommand("query", HttpProbe.ENDLESS_SCRIPT));
            String listing = "";
            while (!listing.contains("math(?)") && !query.isDone()) {
                listing = cluster.runSuccessfully("queries", "list");
            }
            String queryId = listing.substring(0, listing.indexOf(' '));

            cluster.runSuccessfully("queries", "cancel", queryId, "--endpoint=" + cluster.getEndpoint(1));

            assertThat(query.get().errorOutput()).startsWith("INVALID_REQUEST: the query was cancelled");
            assertThat(cluster.runCommand("queries", "cancel", queryId).errorOutput())
                    .contains("No query with id=");
        }
    }

    @Test
    void refusesAKeyInAChildTraversalOrInAnySpellingOfAHeader() throws Exception {
        assertThat(http.postScript("g.inject(1).sideEffect(addV().with('idempotencyKey', 'k'))")
                        .body())
                .contains("put it directly after g");
        for (String header : List.of("idempotencyKey", "X-Idempotency-Key")) {
            assertThat(http.postScript("g.addV()", header, "k").body()).contains("has no effect");
        }
    }

    @Test
    void returnsTheSameOrderAndKeysToAResend() throws Exception {
        String write = "g.with('idempotencyKey', '%s').addV('vote').constant(['carol', 'alice', 'bob']).%s";
        String ranking = write.formatted("ranking", "dedup(local)");
        String entries = write.formatted("entries", "project('names').unfold().groupCount()");

        assertThat(List.of(http.query(ranking), http.query(ranking)))
                .allSatisfy(results -> assertThat(results.toString()).containsSubsequence("carol", "alice", "bob"));
        assertThat(http.query(entries).toString()).isEqualTo(http.query(entries).toString());
    }
}
