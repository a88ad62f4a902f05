package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.client.AdminClient;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.AdminMethod;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.admin.SchemaReport;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import io.stratagraph.verification.faults.cluster.ProcessSignals;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Expiry, {@code vertex drop} and indexes without a label, against real processes. */
@Tag("cluster")
class ExpiryTest {
    private static final Duration EXPIRY_TIMEOUT = Duration.ofMinutes(1);
    private static final String SCHEMA = """
            indexes:
              - {property: token, type: string, unique: true}
              - {property: score, type: long}
              - {property: bio, type: text}
              - {label: card, property: bin, type: long}
            edge_order:
              - {label: paid, property: at}
            expiry:
              - {element: edge, label: paid, property: at, after: 90d}
              - {element: vertex, label: session, property: at, after: 30m}
            """;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        runQuery("""
                g.addV('card').property(id, 'c1').property('token', 'x').property('score', 1).property('bin', 4).
                addV('card').property(id, 'c2').property('score', 9).property('bin', 5).property('bio', 'Old card').
                addV('user').property(id, 'u1').property('score', 1).property('bin', 4).property('bio', 'Old user').
                addV('user').property(id, 'u2').property('score', 5).property('token', 'y')""");
        cluster.applySchema(SCHEMA);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        try (TestCluster running = cluster) {
            assertThat(running.runSuccessfully("schema", "show")).isEqualToNormalizingNewlines(SCHEMA);
            running.runSuccessfully("index", "verify");
            running.runSuccessfully("graph", "verify");
        }
    }

    @Test
    void removesExactlyTheExpiredElements() throws InterruptedException {
        long recentMillis = System.currentTimeMillis() - Duration.ofMinutes(20).toMillis();
        runQuery("""
                g.addV('account').property(id, 'a').property('at', 1500000000).as('a').
                addV('session').property(id, 'old').property('at', 1500000000000L).property('token', 't').as('old').
                addV('session').property(id, 'oldDate').property('at', datetime('2020-01-01')).
                addV('session').property(id, 'recent').property('at', %1$dL).as('recent').
                addV('session').property(id, 'mixed').property(list, 'at', 1500000000).property(list, 'at', %1$dL).
                addV('session').property(id, 'text').property('at', '1500000000').
                addV('session').property(id, 'zero').property('at', 0).
                addV('session').property(id, 'absent').
                addE('owns').from('a').to('old').property(id, 'ownsOld').
                addE('owns').from('a').to('recent').property(id, 'otherLabel').property('at', 1500000000).
                addE('paid').from('a').to('recent').property(id, 'oldPaid').property('at', 1500000000.5d).
                addE('paid').from('recent').to('a').property('at', datetime('2020-01-01')).
                addE('paid').from('a').to('a').property(id, 'notANumber').property('at', NaN).
                addE('paid').from('a').to('recent').property(id, 'recentPaid').property('at', %1$dL)""".formatted(recentMillis));

        waitForResults("g.V().hasLabel('session', 'account').id()", "a", "absent", "mixed", "recent", "text", "zero");
        waitForResults("g.V('a').bothE().dedup().id()", "notANumber", "otherLabel", "recentPaid");
        assertThat(runQuery(
                        "g.V('a').property('token', 't').addE('owns').to(V('recent')).property(id, 'oldPaid').id()"))
                .containsExactly("oldPaid");

        waitForValues(ExpiryTest::listReportedRules, "paid.at", "session.at");
        runQuery("g.V('text', 'zero').properties('at').drop()");
        waitForValues(ExpiryTest::listReportedRules, "paid.at");
    }

    @Test
    void needsConsentForANewRuleThatWouldRemoveAStoredElement() throws Exception {
        runQuery("""
                g.addV('visit').property(id, 'visit').property('at', %1$dL).as('visit').
                addE('revisit').to('visit').property('at', %1$dL)""".formatted(System.currentTimeMillis() - Duration.ofDays(2).toMillis()));
        SchemaClient client = new SchemaClient(new AdminClient(cluster.getEndpoint(0)));
        List<SchemaReport.Expiry> expectedRules = client.show().expiry();
        String rules = """
                expiry:
                  - {element: vertex, label: visit, property: at, after: %s}
                  - {element: edge, label: revisit, property: at, after: %s}""";
        SchemaSpec removesVertex = SchemaFile.parse(rules.formatted("1d", "3d"), "test");
        SchemaSpec removesEdge = SchemaFile.parse(rules.formatted("3d", "1d"), "test");
        try {
            assertThatThrownBy(() -> client.apply(removesVertex, ApplyOptions.KEEP_EXISTING, _ -> {}))
                    .hasMessageContainingAll("vertex expiry visit.at after 1d would remove", "--allow-drop")
                    .hasMessageNotContaining("revisit");
            assertThatThrownBy(() -> client.apply(removesEdge, new ApplyOptions(false, false, false), _ -> {}))
                    .hasMessageContainingAll("edge expiry revisit.at after 1d would remove", "edge order paid.at");
            assertThat(client.apply(removesEdge, new ApplyOptions(true, false, true), _ -> {})
                            .needsAllowDrop())
                    .isTrue();
            assertThat(client.show().expiry()).isEqualTo(expectedRules);

            assertThat(client.apply(
                                    SchemaFile.parse(rules.formatted("3d", "3d"), "test"),
                                    ApplyOptions.KEEP_EXISTING,
                                    _ -> {})
                            .added())
                    .hasSize(2);
        } finally {
            runQuery("g.V('visit').drop()");
            cluster.applySchema(SCHEMA);
        }
    }

    @Test
    void restartWithOutdatedFileKeepsExpiryRules() {
        SchemaClient client = new SchemaClient(new AdminClient(cluster.getEndpoint(0)));
        List<SchemaReport.Expiry> expectedRules = client.show().expiry();
        SchemaSpec outdated = SchemaFile.parse(
                SCHEMA.replace("90d", "1d").replace("label: session", "label: account"), "outdated.yaml");
        List<String> messages = new ArrayList<>();

        client.applyAtStart(outdated, messages::add);

        assertThat(messages)
                .filteredOn(message -> message.startsWith("Not added"))
                .hasSize(2);
        assertThatThrownBy(() -> client.apply(outdated, ApplyOptions.KEEP_EXISTING, messages::add))
                .hasMessageContainingAll("edge expiry paid.at after 90d", "--allow-drop");
        assertThat(client.show().expiry()).isEqualTo(expectedRules);
    }

    @Test
    void runsNoCommandWhoseClientDisconnectedWhileTheFrontServerWasPaused() throws Exception {
        runQuery("g.addV('kept').property(id, 'kept')");
        String expectedSchema = cluster.runSuccessfully("schema", "show");
        NodeAddress endpoint = cluster.getEndpoint(0);
        try (Socket drop = new Socket(endpoint.host(), endpoint.port());
                Socket apply = new Socket(endpoint.host(), endpoint.port())) {
            ProcessSignals.pauseProcess(cluster.getCluster().getNode("front1").pid());
            try {
                sendAndDisconnect(
                        drop,
                        AdminProtocol.DROP_VERTEX,
                        new AdminProtocol.DropRequest("kept", AdminProtocol.IdType.STRING, new byte[0]));
                sendAndDisconnect(
                        apply,
                        AdminProtocol.APPLY_SCHEMA,
                        new AdminProtocol.ApplyRequest(
                                SchemaFile.parse(
                                        "expiry: [{element: vertex, label: kept, property: at, after: 30d}]", "test"),
                                ApplyOptions.KEEP_EXISTING));
            } finally {
                ProcessSignals.resumeProcess(
                        cluster.getCluster().getNode("front1").pid());
            }
            assertThat(drop.getInputStream()).isEmpty();
            assertThat(apply.getInputStream()).isEmpty();
        }
        // An operation that continued after its connection has closed would take effect in this time.
        Thread.sleep(1_000);

        assertThat(cluster.runSuccessfully("schema", "show")).isEqualTo(expectedSchema);
        assertThat(runQuery("g.V('kept').property('generation', 2).count()")).containsExactly("1");
    }

    private static <Q> void sendAndDisconnect(Socket socket, AdminMethod<Q, ?> method, Q request) throws IOException {
        String body = Json.MAPPER.writeValueAsString(request);
        socket.getOutputStream()
                .write("POST /admin/%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(method.name(), body.length(), body)
                        .getBytes(StandardCharsets.UTF_8));
        socket.shutdownOutput();
    }

    @Test
    void dropsHubAndResumesInterruptedDrop() throws InterruptedException {
        runQuery("g.addV('hub').property(id, 7).addV('hub').property(id, '7').addV('leaf').property(id, 'leaf')");
        runQuery(
                "g.V('leaf').repeat(union(identity(), identity())).times(13).addE('e').to(V(7)).outV().addE('e').from(V('7')).count()");
        CommandResult ambiguous = cluster.runCommand("vertex", "drop", "7");
        assertThat(ambiguous.exitStatus()).isOne();
        assertThat(ambiguous.errorOutput()).contains("--id-type");

        new AdminClient(cluster.getEndpoint(0))
                .call(
                        AdminProtocol.DROP_VERTEX,
                        new AdminProtocol.DropRequest("7", AdminProtocol.IdType.STRING, new byte[0]));
        assertThat(cluster.runCommand("query", "g.V('leaf').addE('e').to(V('7'))")
                        .errorOutput())
                .contains("RETRYABLE", "is being dropped");
        assertThat(cluster.runSuccessfully("vertex", "drop", "7", "--id-type", "integer", "--json"))
                .contains("\"removed_edge_count\":8192");

        cluster.runSuccessfully("vertex", "drop", "7");
        assertThat(runQuery("g.V().hasLabel('hub').id()")).isEmpty();
        assertThat(runQuery("g.V('leaf').bothE().count()")).containsExactly("0");
        assertThat(cluster.runCommand("vertex", "drop", "7").errorOutput()).contains("No vertex has id=7");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            has('score', 1)                                                  | c1 u1    | index *.score
            has('user', 'score', 1)                                          | u1       | index *.score
            has('token', 'y')                                                | u2       | unique claim
            hasLabel('card', 'device').has('token', within('x', 'y'))        | c1       | unique claim
            has('score', lt(2).or(gt(8)))                                    | c1 c2 u1 | index *.score and index *.score
            or(has('token', 'x'), has('score', lte(5)))                      | c1 u1 u2 | unique claim and index *.score
            hasLabel('card').or(has('bin', 4), has('score', gt(0)))          | c1 c2    | index card.bin and index *.score
            where(or(has('card', 'bin', 5), or(has('token', 'y'), has('score', 9)))) | c2 u2 | index card.bin and unique claim and index *.score
            or(has('token', 'y'), has('bin', 4))                             | c1 u1 u2 | scan
            hasLabel('card').or(has('token', 'y'), has('bin', 0).count())    | c1 c2    | scan
            """)
    void searchUsesIndexes(String filters, String expectedIds, String expectedAccess) {
        // A strategy selects the fallback.
        for (String source : List.of("g", "g.withStrategies(ReadOnlyStrategy)")) {
            String query = source + ".V()." + filters + ".id()";
            assertThat(runQuery(query)).as(query).containsExactly(expectedIds.split(" "));
            assertThat(cluster.runSuccessfully("query", query + ".explain()")).contains(expectedAccess);
        }
    }

    @Test
    void indexWithoutLabelCoversAllLabels() {
        assertThat(cluster.runCommand("query", "g.addV('other').property('token', 'x')")
                        .errorOutput())
                .contains("CONSTRAINT_VIOLATION", "*.token");
        assertThat(runQuery("g.call('search', ['property': 'bio', 'words': 'old']).id()"))
                .containsExactly("c2", "u1");
        assertThat(runQuery("g.call('search', ['label': 'user', 'property': 'bio', 'words': 'old']).id()"))
                .containsExactly("u1");
    }

    private static List<String> runQuery(String query) {
        return cluster.runSuccessfully("query", query).lines().sorted().toList();
    }

    private static List<String> listReportedRules() {
        String status = cluster.runCommand("cluster", "status").output();
        return Stream.of("paid.at", "session.at")
                .filter(rule -> status.contains("expiry " + rule))
                .toList();
    }

    private static void waitForResults(String query, String... sortedResults) throws InterruptedException {
        waitForValues(() -> runQuery(query), sortedResults);
    }

    private static void waitForValues(Supplier<List<String>> reader, String... expectedValues)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + EXPIRY_TIMEOUT.toNanos();
        while (!reader.get().equals(List.of(expectedValues)) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(200);
        }
        assertThat(reader.get()).containsExactly(expectedValues);
    }
}
